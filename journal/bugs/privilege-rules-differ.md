# Seven privilege rules differed from PostgreSQL

Status: fixed

**Found by** an independent tester (a model), with `privilege_rules_differ.py`. `lastval()` after a rolled-back creation
is from KL12.

**Symptom**: `SET session_replication_role`, `OWNER TO` and `lastval()` were wrongly allowed. `DROP` by the owner of the
schema, two modes of `LOCK`, and a view of a type in a hidden schema wrongly got 42501. The comparison also showed that
renaming a relation needs CREATE on its schema.

**Cause**: Each rule had been simplified.

**Fix**: Each follows PostgreSQL 15. `lastval()` is `currval()` of the last sequence, and gets 55000 if that no longer
exists.

**Cost**: Statements that were wrongly allowed get 42501.

**Test**: `ScriptTest` with `privilege-rules.sql`, recorded from PostgreSQL 15.
