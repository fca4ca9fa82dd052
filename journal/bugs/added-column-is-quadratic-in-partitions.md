# `ADD COLUMN` took quadratic time in the number of partitions

Status: fixed

**Found by** an independent tester (a model), as a lead without a script.

**Symptom.** It took 28 s with 3,000 partitions on a busy host, with the table locked. PostgreSQL 18 took 0.2 s.

**Cause.** `RowTypeChanges` scanned all definitions once for each changed row type, and each partition has one.

**Fix.** It scans them once for all. One run on the same busy host then took 1.7 s.

**Cost.** The error of a refused change names the statement's first changed type.

**Test.** `LargeDropTest.workIsLinearInThePartitionCount`.
