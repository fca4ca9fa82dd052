# A DDL statement that only waited made a writer fail with 40P01

Status: fixed

**Found by** an independent tester (a model), with `queued_ddl_causes_false_deadlock.py`.

**Symptom**: One writer queued behind `CREATE INDEX`, which waited for a second writer, which waited for the first.
PostgreSQL commits all three.

**Cause**: Deadlock detection aborted at any cycle, also one that only the order of a queue caused.

**Fix**: `LockTable.cancelIfDeadlocked` first grants a request of the cycle that conflicts with no holder, and searches
again.

**Cost**: One more small object for each waiter that a search visits. Not measured.

**Test**: `DdlLockTest.queuedSchemaChangeCausesNoDeadlock`.
