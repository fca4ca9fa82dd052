# A transaction is not replayed after the coordinator has replaced its sequence or clock values

Status: open

**Found by** an independent tester (a model), as a lead from random transactions across failovers. 8459effd has it too.

**Symptom.** In local execution, an `UPDATE` or `DELETE` that scans, and then an insertion with a serial or clock value, can get 40001 in a failover with no other session.

**Cause.** The scan has no access log, so the coordinator executes it, and takes the later values again under its locks. The session's node does not learn the new values, and forbids
a replay (`RoutedTransaction.acceptConfirmation`, `Replayer.runLastStep`).

**Fix.** None was tried. The confirmation could return the new values, which changes the forwarding format.

**Cost.** None.

**Test.** `TransactionKnownIssuesTest.sequenceValueAfterADeferredScanningWriteIsReplayed`, which is expected to fail.
