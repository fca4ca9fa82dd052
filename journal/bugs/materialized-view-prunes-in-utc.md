# A materialized view pruned partitions in UTC

Status: fixed

**Found by** an independent tester (a model), with `10-rows/materialized_view_prunes_in_utc.sql`.

**Symptom.** Outside UTC, `CREATE` and `REFRESH` omitted rows.

**Cause.** The whole query was planned with the default settings, which only its literals need.

**Fix.** `Binder.planStoredText` reads the literals so, and plans with the session's settings, as for a view.

**Failed attempts.** None.

**Cost.** None.

**Test.** `ScriptTest` with `custom-plans.sql`, recorded from PostgreSQL 15.
