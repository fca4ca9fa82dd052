# DDL without the schema lock did not validate the names and views that it read

Status: fixed

**Found by** an independent tester (a model), with `lockless_ddl_reads_not_validated.py`.

**Symptom**: `DROP TABLE IF EXISTS` committed after a concurrent creation and left the table. `CREATE TEMP TABLE AS`
kept the rows of a replaced view.

**Cause**: Only the OIDs of tables were recorded as reads.

**Fix**: Both statements, and `LIKE`, record all that their resolver looked up.

**Cost**: None.

**Test**: `CatalogReadTest.changeOfWhatWasReadFailsTheCommit`.
