# A READ COMMITTED write missed the commit of the previous `LOCK TABLE` holder

Status: fixed

**Found by** an independent tester (a model), with `update_misses_commit_of_table_locker.py`.

**Symptom.** 5 of 190 increments reported `UPDATE 0`, although the row existed in every committed state.

**Cause.** A statement takes its snapshot before its intent lock, and moved it only after a wait. The holder could end between the two.

**Fix.** The end of a transaction with strong table locks stamps those tables before it releases them. A new intent lock counts as waited
for if its table's stamp follows the statement's start.

**Other attempts.** The existing counter for all tables was rejected: any DDL would then move the snapshots of unrelated writers, and fail
those that cannot run again.

**Cost.** One array read for each table that a transaction writes.

**Test.** `LockingTest.readCommittedWriterSeesTheCommitOfOnlyItsTablesPreviousLocker`.
