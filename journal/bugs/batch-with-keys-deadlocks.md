# A batch with generated keys hung at sizes that PostgreSQL handles

Status: fixed

**Found by** an independent tester (a model).

**Symptom.** pgjdbc sent 500 rows of 8,000 characters without reading, and both ends waited.

**Cause.** A socket holds 256 KiB of unsent replies here, and 4 MiB for PostgreSQL.

**Fix.** While its input is full too, a session buffers about 4 MiB of replies in the memory budget. A larger socket
limit would be outside the budget, and reading further ahead would not help a large batch with small replies.

**Test.** `WireFuzzTest.pipelineRunsBeforeItsClientReads`.
