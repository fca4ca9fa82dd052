# The wrapper retried a write with a consumed Reader

Status: fixed

**Found by** an independent tester of the fixes (a model): `wrapper_retries_consumed_reader.py`.

**Symptom.** After a conflict, the write got 22023 instead of 40001.

**Cause.** A regression of [the retries](wrapper-autocommit-not-retried.md), never released. They rested on the wrong guess that
pgjdbc reads a `Reader` when it is set.

**Fix.** A `Reader` counts as a stream.

**Cost.** None.

**Test.** `JdbcWrapperIT.autocommitWriteWithAConsumedReaderIsNotRetried`.
