# `quorate migrate` hung on a silent node

Status: fixed

**Found by** an independent tester (a model), with `migrate_hangs_on_silent_node`.

**Symptom.** It still waited 45 s after a failover.

**Cause.** Its sessions had no socket timeout.

**Fix.** They have one of 10 s, which the node's keepalives cover.

**Cost.** None.

**Test.** `MigrateCommandIT.leavesASilentNode`.
