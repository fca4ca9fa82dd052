# A member of pg_read_all_data could advance every sequence

Status: fixed

**Found by** an independent tester (a model), with `read_all_data_advances_sequences.py`.

**Symptom**: The read-only role exhausted a sequence with `nextval`, and the owner's INSERT then failed.

**Cause**: `Catalog.hasPrivilege` gave the predefined roles USAGE on an ACL of any kind.

**Fix**: Only `Catalog.hasSchemaPrivilege` gives it.

**Cost**: None.

**Test**: `ScriptTest` with `read-privileges.sql`, recorded from PostgreSQL 15.
