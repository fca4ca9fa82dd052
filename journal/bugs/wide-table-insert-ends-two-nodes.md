# A multi-row INSERT into a wide table ended two nodes

Status: fixed

**Found by** an independent tester (a model), with `wide_table_insert_ends_two_nodes.py`.

**Symptom.** 200,000 rows of one value, for a table of 1,600 columns, gave OutOfMemoryError on the coordinator and then
on its successor.

**Cause.** The plan had an expression for every column of every row.

**Fix.** The plan keeps only the written values, and one array of defaults. Each INSERT action of a MERGE still has a
whole row, which is now reserved.

**Cost.** Not measured.

**Test.** `PlanSizeTest.planOfAnInsertDoesNotGrowWithTheColumnsThatItOmits`.
