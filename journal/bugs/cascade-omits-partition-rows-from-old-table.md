# A cascade left a partitioned table's `OLD TABLE` empty

Status: fixed

**Found by** an independent tester (a model), with `10-rows/cascade_omits_partition_rows_from_old_table.sql`.

**Symptom.** The statement trigger saw none of the deleted rows.

**Cause.** The deleter was compiled for the partition alone.

**Fix.** It is compiled for the table that declares the key.

**Failed attempts.** None.

**Cost.** None.

**Test.** `ScriptTest` with `partition-transitions.sql`, recorded from PostgreSQL 15.
