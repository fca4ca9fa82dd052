# recover said that nothing was changed after it cut a log

Status: fixed

**Found by** an independent tester (a model), as a lead without a script.

**Symptom.** Without `--trust-disk`, it printed "Nothing was changed" for a damaged log.

**Cause.** It opens the storage as a starting node does, which cuts the log at the damage and records the loss.

**Fix.** The message says only that the disk was not marked as trusted. The cut stays: the command must show the end that the node will have, and the next start would make the same cut.

**Cost.** None.

**Test.** `RepairIT.waitsForEveryVoterAfterAPowerLossUntilDisksAreTrusted`.
