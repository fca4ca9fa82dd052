# After a schema change during a lock wait, a read after ROLLBACK missed the holder's commit

Status: fixed

**Found by** an independent tester (a model), with `rollback_misses_commit_after_schema_change.py`.

**Symptom.** A write waited for the holder of `LOCK TABLE` while another session created a table. After its `ROLLBACK`, a read lacked the holder's commit for one log sync.

**Cause.** The schema change ended the attempt in `ReadWriteTransaction.lockTable` before it [noted the pending holder](write-after-lock-wait-misses-commit.md), and the lock was not new to the rerun.

**Fix.** The holder is noted first.

**Cost.** That rollback waits for up to one log sync.

**Test.** `LockFenceTest.readAfterARollbackSeesTheCommitDespiteASchemaChange`.
