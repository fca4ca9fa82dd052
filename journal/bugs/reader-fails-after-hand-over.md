# A transaction that only read got 40001 in a failover after a long query

Status: fixed

**Found by** an independent tester (a model), with `reader_fails_after_hand_over.py`.

**Symptom.** A report in a plain BEGIN failed once one of its queries had read over 400 rows.

**Cause.** That query moved the transaction to the coordinator's snapshot, which the failover ended.

**Fix.** A long query of a transaction that has no locks or writes runs on a worker of its own node, and the coordinator
repeats it only if the transaction goes on to write. Keeping the local snapshot as a fallback was rejected: under load
it differs from the coordinator's. A reader is still handed over by a result of over 256 KB, a system catalog or another
volatile function, which no replay could validate for a later write. BEGIN READ ONLY avoids that. Streaming such a result
from the session's node would fail every transaction that then writes, which is more common than a failover.

**Cost.** A long query runs twice if a write follows it, or if its result turns out to exceed 256 KB. In the first case
the next 2,000 such transactions are forwarded. Not measured.

**Test.** `ReadingTransactionTest.longReadKeepsItsSnapshotThroughAFailover`.
The other hand-overs are [still open](streamed-reader-fails-in-failover.md).
