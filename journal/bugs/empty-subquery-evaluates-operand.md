# IN with an empty subquery evaluated its volatile operand

Status: fixed

**Found by** an independent tester (a model), as a lead without a script.

**Symptom.** `nextval(...) IN (empty subquery)` drew a value.

**Cause.** The operand was stored before the subquery ran.

**Fix.** It is part of the comparison. As in PostgreSQL, it runs once for each probe of a hashed subquery that has rows, and
otherwise once for each row that is compared. `<> ALL` is hashed here, and not there.

**Cost.** None.

**Test.** `ScriptTest` with `volatile-calls.sql`.
