# An index on a cast from text to an enum was accepted, and went stale when a label was renamed

Status: fixed

**Found by** an independent tester (a model), with `enum_cast_index_stale_after_rename.py`. The generated column of KL12
has the same cause.

**Symptom**: Queries through the index missed rows, and a row with the old text could not be deleted.

**Cause**: `Casts.createTextCast` counted the cast as stable only if the enum was its source.

**Fix**: It is stable in both directions, so the index or generated column gets 42P17, as in PostgreSQL. The migration
after an upgrade already handles an existing index that is no longer immutable: it stops its use for queries, and
`quorate verify` reports it.

**Cost**: Such an index must be replaced.

**Test**: `ScriptTest` with `retyped-expressions.sql`, recorded from PostgreSQL 15.
