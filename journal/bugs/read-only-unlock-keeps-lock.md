# An unlock on a replica returned false and kept the lock

Status: fixed

**Found by** an independent tester (a model), with `read_only_unlock_keeps_lock.py`.

**Symptom.** In a READ ONLY transaction, `pg_advisory_unlock` in a query of a table released nothing, and
`pg_current_xact_id_if_assigned()` was NULL after the ID was assigned.

**Cause.** A regression of [the companion transaction](kl19-read-only-locks.md), of which the replica knew nothing.

**Fix.** The session tells the replica its ID and whether it has locks. At READ COMMITTED a lock holder's queries go to
the coordinator. At SERIALIZABLE such an unlock gets the documented 25006.

**Cost.** Not measured.

**Test.** `ReadOnlyLockTest.replicaKnowsTheAssignedId` and `unlockReachesTheCoordinatorOrFails`.
