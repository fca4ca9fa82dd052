# Unrelated DDL restarted a write at each partition

Status: fixed

**Found by** an independent tester (a model), with `11-schema-changes/unrelated_ddl_restarts_partitioned_write.py`.

**Symptom.** Beside DDL on another table, an `UPDATE` of 48 partitions took about 20 times as long, and a `COPY` got 40001.

**Cause.** Each partition is locked at its first row, and any schema change before a new lock reran the statement.

**Fix.** `lockPartition` reruns it only if that partition was redefined. A schema change that draws from a sequence or writes a table
uses the same rule.

**Failed attempts.** None.

**Cost.** None.

**Test.** `ObsoletePlanTest.writeThatCannotRerunFailsOnlyForAChangeOfItsNextPartition`.
