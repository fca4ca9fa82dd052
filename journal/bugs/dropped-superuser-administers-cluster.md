# A dropped superuser still administered the cluster in its open transaction

Status: fixed

**Found by** an independent tester (a model), with `dropped_superuser_administers_cluster.py`.

**Symptom**: After `DROP ROLE`, the open transaction read later commits with `quorate_read_log` and removed a voter.

**Cause**: `ExecutionContext.requireSuperuser` read the role from the transaction's snapshot, while the operations act
on the running cluster. `pg_terminate_backend` and the views of other roles' statements had the same mistake.

**Fix**: They use `ExecutionContext.readNewestRole`, which reads the catalog in a new read-only transaction. Reading
what the node has applied was rejected, because a lagging follower would still allow the call. Queries of tables keep
the privileges of their snapshot: they show only rows from a time when the role could read them.

**Cost**: One quorum round for each call of an administration function and each read of those views. Not measured.

**Test**: `SuperuserRevocationTest`.
