# DDL that began while a load committed deleted the loaded rows

Status: fixed

**Found by** an independent tester (a model), with `concurrent_ddl_discards_committed_load.py`.

**Symptom.** With concurrent `CREATE TABLE AS` of 11,000 rows and other DDL, one acknowledged table in 100 to 1,000 was empty on every
replica. `COPY` into an empty table, index builds, rewrites and `REFRESH` use the same records.

**Cause.** Every schema change frees the storage of failed loads. `PendingStorage.tryDiscard` took the load's lock and read its record
again, but in a READ COMMITTED side transaction, where `refreshSerializableSnapshot` does nothing. It still saw the record of a load
that had just committed.

**Fix.** The record is read in a nested statement, whose snapshot follows the lock.

**Failed attempts.** None.

**Cost.** None. An emptied table without an index cannot be told from an empty one, so users must check row counts; `quorate verify`
compares tables with their indexes.

**Test.** `PendingStorageTest`.
