# A statement repeated from a savepoint after 40001 wrote with an obsolete schema

Status: fixed

**Found by** an independent tester (a model), with `write_with_obsolete_schema.py`.

**Symptom**: Committed rows were missing from a new index, and violated a new unique index and a new CHECK.

**Cause**: `SchemaAccess.lockTable` compared schema versions only when it first took the intent lock. If that comparison
threw 40001, the savepoint kept the lock, and the next statement skipped it.

**Fix**: `SchemaAccess` remembers that a lock is unchecked until the comparison succeeds. Failing the whole transaction
at the first 40001 was not chosen, since PostgreSQL lets it continue from a savepoint.

**Cost**: One boolean test for each write. Not measured.

**Test**: `StatementSchemaTest.statementRepeatedFromASavepointChecksTheSchemaAgain`.
