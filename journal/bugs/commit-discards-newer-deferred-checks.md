# A commit discarded the checks of constraints that were newer than its start

Status: fixed

**Found by** an independent tester (a model), with `commit_discards_newer_deferred_checks.py`.

**Symptom.** At READ COMMITTED, a deferred trigger wrote a row that violated a constraint added meanwhile, and the commit succeeded.

**Cause.** The queued work was looked up in the catalog of the frame of the commit. A constraint or trigger that it lacked counted as
dropped.

**Fix.** `ExecutionContext.runInNewFrame` gives each round of deferred triggers, the checks and the `ON COMMIT` actions a frame with the
newest rows and catalog. `SET CONSTRAINTS` does the same.

**Cost.** One nested frame for each step that has work.

**Test.** `CommitWorkTest`.
