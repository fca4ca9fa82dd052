# A coordinator of 0.1.0 ignored session_replication_role

Status: fixed

**Found by** an independent tester (a model), with `upgrade_ignores_replication_role.py`.

**Symptom.** A session on an upgraded follower set `session_replication_role = replica` and reloaded a parent table. `ON DELETE
CASCADE` deleted the children.

**Cause.** `SET` runs on the session's node. 0.1.0 checks a value only in its own `SET`, so it took the forwarded one and never
read it.

**Fix.** The same check as in [the temporary table's case](upgrade-temp-table-deletes-permanent.md): the write gets 0A000.

**Cost.** As there.

**Later.** Since [cluster version 4](../cluster-version-4.md), these releases cannot share a cluster with a later one, so the code and the tests for that are deleted.
