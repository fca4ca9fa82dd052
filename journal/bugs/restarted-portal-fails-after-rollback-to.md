# A portal that ran again within a savepoint failed after ROLLBACK TO

Status: fixed

**Found by** an independent tester (a model), with `restarted_portal_fails_after_rollback_to.py`.

**Symptom.** A query was bound before a savepoint, and partly read after a SET within it. After ROLLBACK TO, it got 55000 past its first
256 KB.

**Cause.** The changed setting made the query run again, and ROLLBACK TO stops the running statement.

**Fix.** The second run buffers all its rows at once, as the SET had made the first one do. A portal with side effects that starts within
a later savepoint is still stopped, since [only one statement can run](kl11-row-limit-runs-later-rows.md).

**Cost.** The second run no longer follows the pace of its client. Not measured.

**Test.** `BoundPortalTest.queryThatRunsAgainInASavepointSurvivesItsRollback`.
