# verify never ended in a rolling upgrade from cluster version 2

Status: fixed

**Found by** an independent tester (a model), with `verify_hangs_in_mixed_cluster.py`.

**Symptom.** Once an upgraded node had coordinated, `quorate verify` waited for a migration that starts only at version 3, if its first host ran the older release.

**Cause.** `VerifyCommand.isUpgraded` accepted every node that reports a cluster version. A node of version 2 counts the indexes that `Migration.hideExposedIndexes` hides from it as pending migrations.

**Fix.** A node counts as upgraded only if it supports the newest cluster version itself.

**Cost.** This release's `verify` exits with 1 if `--hosts` has only nodes of version 2; use that release's command before the upgrade.

**Test.** `VerifyCommandTest`.
