# `ROW(...) IS NULL` ran the volatile calls of every field

Status: fixed

**Found by** [a comparison of volatile calls](volatile-calls-merged.md) with PostgreSQL.

**Symptom.** `ROW(nextval('s'), nextval('s')) IS NULL` drew two values. PostgreSQL 15 draws one.

**Cause.** The row was built before the test. PostgreSQL's planner makes it a conjunction of tests of the fields.

**Fix.** `Simplifier` does the same if the row is volatile, so the plans and stored indexes of other rows do not change.

**Cost.** None.

**Test.** `ScriptTest` with `volatile-calls.sql`.
