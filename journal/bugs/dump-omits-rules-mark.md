# A restored routine loses the rules of version 4

Status: open

**Found by** a developer (a model), as the cost of [hiding the mark](raise-mark-prevents-restore.md).

**Symptom.** If a marked routine's result depends on its arguments' collation, or a stable one's on an operand's domain, a restore computes other generated
values and keys.

**Cause.** The restored routine has PostgreSQL's rules.

**Fix.** Only for a check's own arguments. Printing the mark was tried, and broke restores into PostgreSQL that this bug does not affect.

**Cost.** The operator must set the mark again before the rows are restored.

**Test.** `Version5ResultsTest.restoredGeneratedColumnKeepsItsResult` is expected to fail.
