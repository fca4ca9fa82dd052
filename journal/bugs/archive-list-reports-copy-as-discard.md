# `archive list` showed a large `COPY` as a discard

Status: fixed

**Found by** an independent tester (a model), with `archive_list_reports_copy_as_discard.py`.

**Symptom.** A `COPY` of 600,000 rows into an empty table was listed as "all rows discarded", with more rows than it wrote.

**Cause.** The load moves its first rows to new storage, and deletes the old range. The log could not tell that from a `TRUNCATE`.

**Fix.** The load also deletes the pending record of the old storage, which has none. `CommitScanner` omits the writes and the range deletion of a storage that loses both in one transaction. Every release applies that deletion of an absent key, so it needs no gate. Guessing from the table's name was rejected: it would hide an `INSERT`, a `DROP` and a `CREATE TABLE AS` in one transaction.

**Cost.** One key for each load. Loads of earlier releases are listed as before.

**Test.** `CommitScannerTest.countsTheRowsThatALoadHasMovedOnce`, `ClusterIssuesIT.archiveListsABulkCopyAsWritten`.
