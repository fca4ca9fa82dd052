# A bulk `COPY` lost the rows that a domain's check inserted

Status: fixed

**Found by** an independent tester (a model), as a lead without a script.

**Symptom.** The check's function wrote to the storage that the load replaced.

**Cause.** `CopyFromPlan` did not count the functions of its columns' domains.

**Fix.** It does, and then inserts rows one by one.

**Failed attempts.** None.

**Cost.** Such a `COPY` has the size limit of a transaction.

**Test.** `BulkInsertTest.copyKeepsTheRowsThatADomainCheckInserts`.
