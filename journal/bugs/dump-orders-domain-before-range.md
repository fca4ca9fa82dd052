# A dump had a domain before the range type that its default constructs

Status: fixed

**Found by** a developer (a model), with generated definitions.

**Symptom.** The restore got 42883 for the constructor. PostgreSQL 18's own dump has the same order.

**Cause.** The domain depended only on the constructor, which pg_dump ignores.

**Fix.** `pg_depend` also has the range type.

**Cost.** One row more than in PostgreSQL.

**Test.** `DumpRestoreIT`.
