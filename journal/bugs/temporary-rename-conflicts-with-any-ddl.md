# Renaming a temporary table got 40001 beside unrelated DDL

Status: fixed

**Found by** an independent tester (a model), as a lead without a script.

**Symptom.** A transaction that created and renamed a temporary table with a `serial` column failed at `COMMIT` after any other
schema change.

**Cause.** Printing a `regclass` for stored text counted as a read of the whole catalog, and the rename also translated permanent
tables' defaults.

**Fix.** The stored name of a temporary relation records no read, and its rename translates only temporary tables. A default that
names a permanent sequence still records that read.

**Cost.** None.

**Test.** `TemporaryTableTest.renameSurvivesAnUnrelatedSchemaChange`.
