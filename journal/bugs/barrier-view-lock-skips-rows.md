# A locking join over a barrier view omitted a row after a lock wait

Status: fixed

**Found by** an independent tester (a model), with `barrier_view_lock_skips_rows.py`.

**Symptom.** At READ COMMITTED, `SELECT ... FROM barrier_view JOIN label USING (state) FOR UPDATE` omitted a row whose new `state` had another match. PostgreSQL returns it.

**Cause.** PostgreSQL does not flatten a `security_barrier` view, so it locks the rows inside, and joins their newest versions. Quorate locked above the join, and rechecked the earlier match.

**Fix.** Such a view inherits the locking clause, as one with `ORDER BY` does. In 132 schedules, the rows and the set of locked rows equal PostgreSQL 15's.

**Cost.** As in PostgreSQL, the statement also locks the view's rows that a join, a sort with `LIMIT`, or a condition that is not leakproof then discards.

**Test.** `KnownDifferencesTest.barrierViewIsLockedBeforeItIsJoined`.
