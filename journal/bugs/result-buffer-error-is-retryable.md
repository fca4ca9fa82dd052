# The wrapper turned the maxResultBuffer error into 40001

Status: fixed

**Found by** an independent tester (a model): KL15.

**Symptom.** The documented retry loop never ended.

**Cause.** pgjdbc reports the limit as 08S01, and the wrapper took all of class 08 for a node's failure.

**Fix.** An 08S01 that no I/O error caused reaches the application. The physical connection is still discarded.

**Cost.** None.

**Test.** `JdbcWrapperIT.resultOverTheBufferLimitIsNotRetryable`.
