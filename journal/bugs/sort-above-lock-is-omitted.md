# A query sorted and grouped the rows of a locking subquery by their values before the wait

Status: fixed

**Found by** an independent tester (a model), with `sort_above_lock_is_omitted.py`.

**Symptom.** `ORDER BY ... LIMIT 1` returned the wrong row, and `GROUP BY` one group twice.

**Cause.** A lock's plan passed the requested order to its input, and claimed that input's order.

**Fix.** It does neither. The locking query's own `ORDER BY` is below the lock, as before.

**Cost.** An outer `ORDER BY ... LIMIT` now locks all rows of the subquery, as in PostgreSQL.

**Test.** `FullRecheckTest.outerQuerySortsTheNewestVersions`.
