# A role without privileges blocked all DDL with BEGIN; ANALYZE

Status: fixed

**Found by** an independent tester (a model), with `unprivileged_role_holds_schema_lock.py`.

**Symptom**: A superuser's `CREATE TABLE` waited until that transaction ended. A refused statement after a savepoint,
and `DROP VIEW IF EXISTS`, did the same.

**Cause**: The schema lock was taken before any privilege was checked, and kept until the end of the transaction.

**Fix**: `ANALYZE` takes it only if the role owns one of the tables. Other DDL resolves names under the lock, so
`DdlPlan` releases it if nothing has changed, and either the statement was refused or the role cannot create objects.
Releasing it after every statement without a change was rejected: concurrent migrations rely on it after `CREATE TABLE
IF NOT EXISTS`. A role that makes a permitted change, such as that of its own password, still holds the lock until its
transaction ends.

**Cost**: A serializable transaction that has released the lock gets 40001 if other DDL commits before it does.

**Test**: `SchemaLockTest`.
