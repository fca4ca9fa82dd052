# Equal volatile calls shared one value

Status: fixed

**Found by** an independent tester (a model), with `volatile_calls_merged.sql`.

**Symptom**: `SELECT DISTINCT gen_random_uuid(), gen_random_uuid()` gave two equal columns, as did keys and the
arguments of window and set-returning functions.

**Cause**: The binder gave equal expressions one slot.

**Fix**: `Constructs.createOccurrence` makes a repeated volatile key or argument unequal to the others. Making all
volatile calls unequal was rejected, since PostgreSQL does match `ORDER BY random()` with an equal output. A comparison
of 85 forms with PostgreSQL found more, all fixed: an output did not share the equal key of a window, a `RANGE` bound
and an aggregate's `ORDER BY` evaluated their key again, rows that `OFFSET` skips had no side effects, and
`(ROW(...)).*` evaluated every field for each column. Two counts that come from PostgreSQL's executor were left: it
makes one more, discarded call after the last row of a set-returning function,
and treats a subquery as uncorrelated once it has removed the unused output that correlates it.

**Cost**: Not measured.

**Test**: `ScriptTest` with `volatile-calls.sql`, and `DifferentialIT.evaluationMatchesPostgres`.
