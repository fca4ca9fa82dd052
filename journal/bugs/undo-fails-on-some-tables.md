# The documented undo command failed on three kinds of table

Status: fixed

**Found by** an independent tester (a model), with `undo_command_fails_on_common_tables.py`.

**Symptom.** It got 23503 with a foreign key to the same table, 55000 with a deferrable unique constraint, and a closed connection with rows of 67 KB.

**Cause.** Each `INSERT` of 1,000 rows commits alone, has `ON CONFLICT DO NOTHING` with no target, and must fit in one message.

**Fix.** The manual gives a staging table for the first two, which keeps the foreign key checks, and fewer rows for each `INSERT` for the third. The plain command is unchanged.

**Cost.** The staged rows must fit in one transaction.

**Test.** `UndoProcedureIT.copiesThroughAStagingTable` runs the manual's statements on a table with both constraints. Wide rows have no test.
