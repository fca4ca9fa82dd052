# A stale reader made a round trip for each nextval

Status: fixed

**Found by** an independent tester (a model), with `stale_reader_draws_values_one_by_one.py`.

**Symptom.** 2,000 calls in one query took 1.5 s instead of 0.05 s.

**Cause.** Since [a fix of lost updates](stale-reader-commits-function-write.md), each query runs on the snapshot and forwards single calls.

**Fix.** If its plan only draws from sequences, and the coordinator holds nothing for the transaction, the whole query is forwarded. A later
definition can make it write there, which is rolled back with 40001.

**Other attempts.** Drawing batches ahead was rejected, since the unused values would be gaps that PostgreSQL does not leave.

**Cost.** A query that also reads a table or calls a routine still makes a round trip for each call.

**Test.** `RoutineStatementTest.staleReaderDrawsSequenceValuesInFewRoundTrips` and `staleReaderCommitsNoWriteOfALaterDefinition`.
