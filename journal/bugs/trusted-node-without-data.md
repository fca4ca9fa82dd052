# A single node that had lost its rows suggested trusting its empty disk

Status: fixed

**Found by** an independent tester (a model), as a lead.

**Symptom.** After damage to its rows, a cluster of one named `quorate recover --trust-disk` in `/health`. That made it proven, and by the code a later start with `--bootstrap` would have served an empty database.

**Cause.** Neither the message nor the trust distinguished an unproven disk from one that is known to have lost everything.

**Fix.** A node whose metadata names a cluster, and whose log is empty, says that it needs its peers or a backup, and cannot be trusted.

**Cost.** None.

**Test.** `BootstrapTest.onlyNodeThatLostItsDataCreatesNoEmptyClusterEvenIfTrusted`.
