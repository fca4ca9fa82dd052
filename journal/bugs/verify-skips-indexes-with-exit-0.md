# verify passed without comparing any index

Status: fixed

**Found by** an independent tester (a model), with `verify_skips_indexes_with_exit_0.py`.

**Symptom.** In a mixed cluster whose first host ran 0.1.0, `quorate verify` skipped the indexes and exited with 0.

**Cause.** `VerifyCommand.verifyTables` used the first node that answered, and counted a skip as a pass.

**Fix.** It prefers an upgraded node, and exits with 1 if `--hosts` has none.

**Cost.** This release's `verify` never passes on a cluster of only 0.1.0; use that release's command there.

**Test.** `VerifyCommandTest`.
