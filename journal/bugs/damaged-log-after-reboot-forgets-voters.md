# A log that was cut at startup forgot the voters that it had promoted

Status: fixed

**Found by** an independent tester (a model), with `damaged_log_after_reboot_forgets_voters.py`.

**Symptom.** A cluster grew from three voters to five while node 3 was down. Nodes 1 and 2 rebooted with one damaged byte in each log, before the membership changes, and
elected a coordinator with node 3 that lacked an acknowledged row. One damaged log and one empty disk had the same effect.

**Cause.** A node that knows that its log has lost events asks every node in its crash vector. The cut of a damaged log at startup was only logged, so that rule did not apply.

**Fix.** `ReplicaStorage.openLog` writes and syncs the evidence of the loss before any log file changes. `quorate recover`, which opens the log in the same way, records it too.
A torn tail is not reported as damage, and records nothing.

**Cost.** Below five voters, an election without a proven majority can wait for former members if a voter has rebooted with a damaged log. `quorate recover --trust-disk` ends the
wait. No format changes.

**Test.** `ReplicaStorageTest.recordsTheCutOfADamagedLogButNotOfATornTail` and `GrownClusterTest.logsCutAtStartupWaitForTheVotersThatTheyPromoted`.
