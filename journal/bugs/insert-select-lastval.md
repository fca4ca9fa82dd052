# INSERT ... SELECT stored the wrong lastval() or currval()

Status: fixed

**Found by** an independent tester (a model), with `insert_select_lastval.sql`.

**Symptom**: A child row got its own ID in place of its parent's.

**Cause**: The source's outputs and the defaults were evaluated together, in the order of the table's columns.

**Fix**: `Insert` evaluates the written values in their order, and then the defaults. A single row of `VALUES` keeps the
table's order, as in PostgreSQL.

**Cost**: Not measured.

**Test**: `ScriptTest` with `volatile-calls.sql`, and `DifferentialIT.evaluationMatchesPostgres`.
