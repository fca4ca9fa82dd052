# A subscription's worker freed the temporary table of another

Status: fixed

**Found by** an independent tester (a model), as a lead without a script.

**Symptom.** A trigger filled a temporary table during a table copy, and then found rows missing from it.

**Cause.** Every worker had process ID 0. A large table's claim commits before its rows, so another worker freed it as one of its own that it no longer
needed. The coordinator could also free it, as the claim of a removed node.

**Fix.** Each session that runs users' code reserves a process ID of its node (`BackgroundProcessIds`). After a transaction with temporary tables it takes
a new one, so that the node frees them and their uses of types.

**Cost.** None was measured. As before, a worker's temporary tables end with its transaction.

**Test.** `SubscriptionIT.copyKeepsItsTemporaryTableBesideAnotherCopy`.
