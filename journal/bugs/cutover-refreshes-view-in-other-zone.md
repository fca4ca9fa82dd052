# The cutover refreshed a view in another time zone than its owner's

Status: fixed

**Found by** an independent tester (a model).

**Symptom.** A materialized view with a cast to `date` had another day after the cutover, since its owner had `ALTER ROLE ... SET TimeZone`.

**Cause.** The refresh had only the database's settings.

**Fix.** It also has the owner's `TimeZone`, `DateStyle` and `IntervalStyle`.

**Cost.** PostgreSQL does not record who refreshed a view last, so the owner is an assumption.

**Test.** `MigrateCommandIT.refusedCutoverSetsNoSequenceAndARefreshHasTheOwnersTimeZone`.
