# SET SCHEMA, OWNER TO and the row security actions blocked no writer

Status: fixed

**Found by** an independent tester (a model), with `set_schema_loses_concurrent_row.py`.

**Symptom**: A migration that relied on their lock while it copied the table lost a concurrent commit.

**Cause**: The omission of [the rename](rename-takes-no-table-lock.md), in other branches.

**Fix**: The same change.

**Cost**: These statements now wait for writers and block them. Not measured.

**Test**: `DdlLockTest.schemaChangesBlockWriters`.
