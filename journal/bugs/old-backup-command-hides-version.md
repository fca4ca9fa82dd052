# An older backup command labeled a newer cluster's rows as its own

Status: fixed

**Found by** an independent tester (a model), with `old_backup_command_hides_version.py`.

**Symptom.** 0.1.0 backed up and restored a newer cluster. The node was ready, and every login failed.

**Cause.** Only the manifest had the version, and the command writes that.

**Fix.** From cluster version 3 the node marks the stream with format version 3, which every older command refuses. The commands
of 0.1.0 and of cluster version 2 send the same requests and read the same formats, so the node cannot refuse only the first.

**Cost.** The machine that takes backups must be upgraded with the nodes; until then its backups fail with "has format version 3".

**Test.** `MaintenanceIT.showsOpenTransactionsAndRefusesBadRequests`.
