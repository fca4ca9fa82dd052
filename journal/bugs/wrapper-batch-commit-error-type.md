# A batch that failed at its commit threw no `BatchUpdateException`

Status: fixed

**Found by** an independent tester (a model), as a lead without a script.

**Symptom.** An autocommit batch that violated a deferred constraint threw a plain `SQLException` through the wrapper, with no update counts.

**Cause.** The error came from the wrapper's own `COMMIT`, after pgjdbc's batch had returned.

**Fix.** It becomes a `BatchUpdateException` whose counts are all `EXECUTE_FAILED`. The 40001 and 08007 of a node's failure keep their
types: applications may catch the first by its class, and no counts are true of the second.

**Cost.** None.

**Test.** `JdbcWrapperIT.autocommitBatchThatFailsAtItsCommitReportsItsCounts`.
