# A procedure that skips its COMMIT gets 08007 in a failover

Status: open

**Found by** an independent tester (a model), in the code or the manual.

**Symptom.** A failover during its only commit gives 08007 with no transaction ID, where a procedure without that branch is settled or run again.

**Cause.** `TransactionControl` runs all code that has a `COMMIT` in inner transactions, and announces the last commit like any other.

**Fix.** None. The announcement would have to carry the inner transaction's ID and the final reply, which is built only after that commit.

**Cost.** None.

**Test.** `ProceduralCodeTest.procedureThatSkipsItsCommitSurvivesAFailover` is expected to fail.
