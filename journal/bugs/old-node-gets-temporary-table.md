# A session on a node of 0.1.0 got a temporary table that its node ignored

Status: fixed

**Found by** an independent tester (a model): `old_node_temp_table_hits_permanent.py`.

**Symptom.** Under an upgraded coordinator, CREATE TEMP TABLE succeeded on a node of 0.1.0. A query then read the permanent table of that
name, an INSERT after DISCARD TEMP was lost, and a DELETE after RESET ALL emptied the permanent table.

**Cause.** That release carries the definitions as an unknown setting. [The earlier fix](upgrade-temp-table-deletes-permanent.md) covered only
an older coordinator.

**Fix.** The coordinator reads the version that the session's node announced on the channel. If it is 1, `ForwardedSession` answers 0A000 to
any request that gives the session its first temporary object, and restores the settings. The check is on the result, so it covers every form
of statement.

**Cost.** The builds before cluster version 2 get the refusal too, although they have temporary tables. A session that already has some keeps them.

**Later.** Since [cluster version 4](../cluster-version-4.md), these releases cannot share a cluster with a later one, so the code and the tests for that are deleted.
