# The daily comparison and backups kept obsolete files without limit

Status: fixed

**Found by** an independent tester (a model), as lead KL4.

**Symptom.** During a comparison, `rows/` grew from 170 to 555 MiB. At 2 TB the scan takes 17 hours, on all replicas at once.

**Cause.** A RocksDB iterator keeps every file that existed at its start, and the checksum used one for the whole scan. A backup kept all links of its checkpoint until its end.

**Fix.** The checksum takes a new iterator on the same snapshot after each 8 MiB, and a backup deletes each file once it is sent. The snapshot still keeps one old
version of each changed row, so both also stop once three quarters of the free space are used, as a rebuild's source did.
The transaction that holds a session's advisory lock kept a snapshot for as long as the lock, and now releases it after each statement.

**Cost.** One seek for each 8 MiB; not measured. The checksum's value is unchanged.

**Test.** `LongScanTest.checksumReleasesTheFilesThatCompactionReplaces`, `FreeSpaceGuardTest` and `AdvisoryLocksTest.sessionLockKeepsNoOldRows`.
