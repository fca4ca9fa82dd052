# `ANALYZE` in a function freed the table that its caller was loading

Status: fixed

**Found by** an independent tester (a model), with `12-routines/nested_analyze_frees_loading_temporary_table.sql`.

**Symptom.** `CREATE TEMP TABLE AS` and a rewrite succeeded, and left empty tables.

**Cause.** `ANALYZE` started a second catalog editor, which lacked the first one's storage and took its claim for an obsolete one.

**Fix.** Within a schema change or a restricted operation, `ANALYZE` checks its names and stores nothing.

**Failed attempts.** None.

**Cost.** Those row counts are not updated.

**Test.** `ScriptTest` with `nested-schema-changes.sql`, recorded from PostgreSQL 15.
