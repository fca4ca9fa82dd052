# New indexes and sequences of a table did not need CREATE on its schema

Status: fixed

**Found by** an independent tester (a model), with `schema_create_privilege_not_checked.py`.

**Symptom**: `CREATE INDEX`, `ADD UNIQUE` and `ADD COLUMN ... serial` succeeded where PostgreSQL gives 42501.

**Cause**: They checked only the owner of the table.

**Fix**: They check the schema, as does `REASSIGN OWNED` for a type or a schema. The script also expects 42501 when a
table is reassigned, but PostgreSQL 15 allows that, so that part still fails.

**Cost**: Statements that were wrongly allowed get 42501.

**Test**: `ScriptTest` with `privilege-rules.sql`.
