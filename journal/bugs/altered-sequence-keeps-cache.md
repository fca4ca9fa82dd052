# A session kept its cached sequence values after a rolled-back `ALTER SEQUENCE`

Status: fixed

**Found by** an independent tester (a model), as a lead without a script.

**Symptom.** With `CACHE 10`, `nextval` after a rolled-back `ALTER SEQUENCE` or `TRUNCATE ... RESTART IDENTITY` continued in the
session's old block. PostgreSQL 15 takes a new one. No value was repeated.

**Cause.** A cache belongs to a storage ID, which the rollback restores. `OWNED BY` keeps that ID too.

**Fix.** `SequenceDdl` discards its own session's cache.

**Cost.** The discarded values, as in PostgreSQL.

**Test.** `SequenceCacheTest`.
