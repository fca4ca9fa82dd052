# A bulk load reports a later row's error before a duplicate

Status: open

**Found by** an independent tester (a model), as a lead without a script.

**Symptom.** A load with a duplicate and a later division by zero gets 22012, where PostgreSQL gives 23505. Its sequences advance further.

**Cause.** A load finds duplicates when it sorts its entries, after the last row.

**Fix.** None was tried. To sort after every error would delay the failure of a large load by most of its duration. The statement fails either way.

**Cost.** None.

**Test.** `BulkInsertTest.duplicateIsReportedBeforeTheErrorOfALaterRow`, which is expected to fail.
