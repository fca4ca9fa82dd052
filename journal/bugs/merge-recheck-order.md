# MERGE gave 21000 after a lock wait where PostgreSQL wrote a row

Status: refuted

**Found by** `DifferentialIT.readCommittedSchedulesOfJoinsMatchPostgres`, in a run of 40 seeds from 910001.

**Symptom.** Three source rows matched one target in the snapshot, and only one matched its newest version.

**Cause.** The result depends on the order of the source, a `FULL JOIN`, which neither database defines. If that one
row comes first, the next finds the target written. With either fixed order, both databases agree.

**Fix.** None.

**Cost.** None.

**Test.** None.
