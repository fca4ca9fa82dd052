# PostgreSQL's dump of a view with a whole row did not restore

Status: fixed

**Found by** an independent tester (a model), as a lead without a script.

**Symptom.** `t.*::t`, which `pg_dump` writes in a select list or a row constructor, got 42704.

**Cause.** A table is no type here.

**Fix.** The binder accepts the cast of a whole row to its own relation. It is stored as `t.*::record`, which survives a rename.

**Cost.** None.

**Test.** `ScriptTest` with `whole-row-copies.sql`.
