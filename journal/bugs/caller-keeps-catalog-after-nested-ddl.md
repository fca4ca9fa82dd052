# A statement used sequences and names from before its function's DDL

Status: fixed

**Found by** an independent tester (a model), with `12-routines/caller_keeps_catalog_after_nested_ddl.sql`.

**Symptom.** `nextval` ignored a `RESTART`, `setval` had no effect, and a new sequence was not found.

**Cause.** Only nested statements got the changed catalog.

**Fix.** `ExecutionContext.withCurrentCatalog` reads it again after a nested schema change, for sequences, identity columns and OID
alias types.

**Failed attempts.** None.

**Cost.** One comparison for each call.

**Test.** `ScriptTest` with `nested-schema-changes.sql`, recorded from PostgreSQL 15.
