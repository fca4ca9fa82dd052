# archive list showed the batches of a bulk load as transactions

Status: fixed

**Found by** an independent tester (a model), with `archive_list_misreports_bulk_load.py`.

**Symptom.** A rolled-back load appeared as commits, and a committed one lacked its rows.

**Cause.** A loader commits each batch under an ID of its own.

**Fix.** `CommitScanner` follows the records of pending storage that are already in the log. It adds up the batches, and gives
them to the commit that ends the record, unless they were discarded.

**Cost.** A listing that starts in the middle of a load, or a load of a temporary table, still shows batches.

**Test.** `CommitScannerTest.countsTheBatchesOfALoadForTheTransactionThatPublishesThem`.
