# A refused Parse or Bind of a savepoint command was not reported at COMMIT

Status: fixed

**Found by** a developer (a model), in a review of every way that a savepoint command can fail.

**Symptom.** At a session's limit of prepared statements, the Parse of a named SAVEPOINT or ROLLBACK TO got 54000, and COMMIT then got the tag
ROLLBACK, which drivers return as success. After a refused Bind of SAVEPOINT, a rollback to its name undid an earlier statement, and COMMIT
succeeded. Both were shown with protocol messages, and not with a driver.

**Cause.** [The error of a savepoint command](failed-savepoint-commit-reports-success.md) was kept only if it came from Execute.

**Fix.** `TransactionBlock.keepSavepointError` also gets the refusals of Parse and Bind: a limit, the memory budget or a duplicate name.
RELEASE sends no request and cannot be interrupted. A refusal of its Parse or Bind fails the block as that of any statement does.

**Cost.** None.

**Test.** `FailedSavepointRollbackTest.commitRepeatsTheRefusalToPrepareASavepointCommand` and `rollbackKeepsTheRefusalToBindASavepoint`.
