# A coordinator of 0.1.0 deleted a permanent table in place of a temporary one

Status: fixed

**Found by** an independent tester (a model), with `upgrade_temp_table_deletes_permanent.py`.

**Symptom.** After a switchover to a node of 0.1.0, `DELETE` of a temporary table emptied the permanent table of the same name.

**Cause.** Temporary definitions travel as a pseudo-setting, and 0.1.0 ignores names that it does not know.

**Fix.** `RemoteBackend.submit` asks `CoordinatorCompatibility` before it sends a statement. That compares the session's state
with the version that the coordinator announced on this very channel, so it holds after any failover. It lists the state that is
safe for each version; anything else gets 0A000. Refusing `CREATE TEMPORARY TABLE` at cluster version 1 was the alternative, but
it covers one kind of state, and refuses it under an upgraded coordinator too.

**Cost.** Under a coordinator of 0.1.0, a session with temporary objects cannot write. The builds before cluster version 2
announce the same version, so they get the refusal although they have temporary tables. Under any older coordinator each forwarded
statement copies its settings; not measured.

**Later.** Since [cluster version 4](../cluster-version-4.md), these releases cannot share a cluster with a later one, so the code and the tests for that are deleted.
