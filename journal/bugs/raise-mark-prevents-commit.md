# A dumped procedure could not commit in PostgreSQL

Status: fixed

**Found by** an independent tester (a model): `raise_mark_prevents_commit_in_postgresql.py`.

**Symptom.** After the raise to version 5 and a restore into PostgreSQL, `COMMIT` in a procedure got 2D000.

**Cause.** A body that named a view made the raise mark every routine, and PostgreSQL refuses `COMMIT` under a `SET` clause.

**Fix.** [Dumps omit the mark](raise-mark-prevents-restore.md), and a procedure gets it only if a reachable body names it. That no procedure needs it was
a wrong guess: an immutable function can call a volatile one, which can `CALL`.

**Cost.** None.

**Test.** `Version5ResultsTest.procedureThatNoBodyNamesIsNotMarked` and `procedureThatAVolatileFunctionCallsKeepsItsResult`.
