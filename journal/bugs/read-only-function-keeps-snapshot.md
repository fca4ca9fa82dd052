# A READ ONLY function read its caller's snapshot at READ COMMITTED

Status: fixed

**Found by** an independent tester (a model), with `read_only_function_keeps_snapshot.py`.

**Symptom.** A volatile function waited for a lock and then missed the holder's acknowledged commit. A polling loop never saw a new row.

**Cause.** `ReadOnlyTransaction.runNestedStatement` kept the snapshot.

**Fix.** At READ COMMITTED it reads the newest applied rows. It first waits for a new read index if its statement has sent output or called the
coordinator since the last one, or that is over 1 ms old. Within that time no client can know that a commit preceded the nested statement.

**Other attempts.** Neither was built: a read index for every nested statement would cost a quorum round for each row of a caller, and moving the
statement to the coordinator would make it fail in a failover.

**Cost.** Such a function moves to a worker after 1 ms, and then waits for a quorum round about once a millisecond. Without a quorum it fails, as a
new statement does.
100,000 calls of a function with one query by key took 0.22 to 0.95 s in six runs on a follower, with three nodes on four shared cores.
At SERIALIZABLE, which takes no snapshots, they took 0.09 to 0.15 s.

**Test.** `RoutineStatementTest.queryAfterALockHasTheSnapshotOfItsLevel`.
