# A reader got 40001 for calling a volatile function

Status: fixed

**Found by** an independent tester (a model), with `reader_of_volatile_function_gets_40001.py`.

**Symptom.** A serializable transaction that only read failed from a conflict.

**Cause.** Local execution counted each call as a write, since a replay with other rows might write.

**Fix.** A query that has written and locked nothing, in a transaction that has not either, leaves it a reader, which commits at its snapshot. The
step still counts as a write in a replay.

**Cost.** A transaction that writes later learns of a conflict of that query only then.

**Test.** `RoutineStatementTest.readerOfAVolatileFunctionCommitsAtItsSnapshot` and `writerIsValidatedAgainstTheReadsOfItsVolatileFunction`.
