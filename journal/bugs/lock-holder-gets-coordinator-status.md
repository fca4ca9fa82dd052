# A session with an advisory lock got the coordinator's quorate_status()

Status: fixed

**Found by** an independent tester (a model), with `lock_holder_gets_coordinator_status.py`.

**Symptom.** On a follower, the call gave the coordinator's ID and role.

**Cause.** A regression of [advisory-unlock-ignored-in-read-only](advisory-unlock-ignored-in-read-only.md), which
forwards all of its statements.

**Fix.** An autocommit query that calls it stays on the session's node.

**Cost.** That call does not check the lock.

**Test.** `MaintenanceIT.showsOpenTransactionsAndRefusesBadRequests`.
