# A settled commit of a pipeline counted as a crash

Status: fixed

**Found by** an independent tester (a model), in the code or the manual.

**Symptom.** The session's next statement got 40001 if it was in flight in the next failover, however much later.

**Cause.** `CrashCounter` was reset when `CoordinatorLink` settled a commit, but a pipeline's backend settles its own.

**Fix.** Every successful commit resets it.

**Cost.** None.

**Test.** `ScriptedFaultsTest.settledCommitOfAPipelineCountsAsNoCrash`.
