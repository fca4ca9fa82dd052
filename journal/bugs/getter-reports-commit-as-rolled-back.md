# A getter threw 40001 after a resolved commit

Status: fixed

**Found by** an independent tester of the fixes (a model): `getter_reports_commit_as_rolled_back.py`.

**Symptom.** A retry loop that called `getAutoCommit()` after `commit()` committed its transaction twice.

**Cause.** A regression of [the fix for pools](pooled-close-fails-after-commit.md), never released. It gave 40001 for any next
call on the closed connection.

**Fix.** Only a call that creates or executes a statement gets it. `getAutoCommit` and `getWarnings` answer, and other getters get
08003.

**Cost.** None.

**Test.** `JdbcWrapperIT.onlyNewWorkIsRetryableAfterAResolvedCommit`.
