# `ON COMMIT DELETE ROWS` missed a deferred trigger's rows

Status: fixed

**Found by** an independent tester (a model), with `commit_action_misses_deferred_trigger_rows.sql`.

**Symptom.** They survived the commit.

**Cause.** The scan ran in the frame that fired the triggers, which hides their writes.

**Fix.** `ExecutionContext.runInNewFrame` gives each round of deferred triggers, the checks and the `ON COMMIT` actions a frame with the
newest rows and catalog.

**Cost.** One nested frame.

**Test.** `CommitWorkTest`.
