# An expression of a routine missed a table that was committed during its wait

Status: fixed

**Found by** an independent tester (a model): a lead without a script.

**Symptom.** At READ COMMITTED, `to_regclass` after an advisory lock gave NULL for the table that the lock's holder had created.

**Cause.** An expression without a query runs inline, with the catalog of the calling statement.

**Fix.** A volatile routine reads the newer catalog after each statement. The first fix ran every expression as a nested statement, which
[was slow](routine-loop-slows-after-unrelated-ddl.md).

**Cost.** After a concurrent schema change, the expressions that name a user's routine or type are slower for the rest of that statement.

**Test.** `RoutineStatementTest.expressionAfterALockSeesTheTableOfItsHolder`.
