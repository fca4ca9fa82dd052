# One session's failed `COMMIT` made a failover abort the transactions of others

Status: fixed

**Found by** an independent tester (a model), with `failed_commit_refuses_unrelated_replay.py`.

**Symptom.** A transaction got 40001 for lost locks if a session with the same process ID modulo 256 had failed a later commit.

**Cause.** That of [the clock step](clock-step-refuses-replay.md).

**Fix.** The same.

**Cost.** The same.

**Test.** `ReplayExclusionTest.failedCommitsOfOtherSessionsRefuseNoReplay`.
