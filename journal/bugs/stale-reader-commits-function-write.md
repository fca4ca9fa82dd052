# A transaction whose reads had failed validation committed a function's writes

Status: fixed

**Found by** an independent tester (a model), with `stale_reader_commits_function_write.py`.

**Symptom.** After another session's deposit, `SELECT set_balance(nextval(...), 90)` and `COMMIT` succeeded, and the deposit was lost.

**Cause.** A failed hand-over keeps the snapshot on the session's node. `RoutingPolicy` then forwarded a query that needed the coordinator
and named no table. Its function wrote there, in a transaction without the earlier reads.

**Fix.** A transaction that keeps a read-only snapshot forwards only `LOCK TABLE`. Every query runs on the snapshot, which refuses writes,
and the coordinator makes its single lock, ID and sequence calls.

**Other attempts.** Classifying calls of unknown names as reads was rejected: an overload of a built-in name and a domain's check run a
routine too. The test has both.

**Cost.** Such a query without a table now takes a worker thread while it waits for the call, and each call is a round trip to the
coordinator. An independent tester (a model) measured 1.5 s on loopback for 2,000 calls of `nextval` in one query, against 0.05 s on
8459effd (`stale_reader_draws_values_one_by_one.py`). That case is [fixed](stale-reader-draws-values-one-by-one.md).

**Test.** `HiddenRoutineTest.staleReaderCommitsNoWrite`.
