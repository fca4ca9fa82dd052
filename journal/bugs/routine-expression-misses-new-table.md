# An expression of a routine missed a table that was committed during its wait

Status: fixed

**Found by** an independent tester (a model): a lead without a script.

**Symptom.** At READ COMMITTED, `to_regclass` after an advisory lock gave NULL for the table that the lock's holder had created.

**Cause.** An expression without a query runs inline, with the catalog of the calling statement.

**Fix.** In a volatile routine it runs as a nested statement if the schema may have changed since.

**Cost.** One comparison for each such expression at READ COMMITTED. After a concurrent schema change, the rest of that statement's expressions are
slower.

**Test.** `RoutineStatementTest.expressionAfterALockSeesTheTableOfItsHolder`.
