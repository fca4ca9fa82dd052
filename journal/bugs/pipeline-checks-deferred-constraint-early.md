# A pipeline's first statement checked deferred constraints at once

Status: fixed

**Found by** an independent tester (a model): `pipeline_checks_deferred_constraint_early.py`.

**Symptom.** An autocommit batch whose second statement repaired the violation got 23503 or 23505.

**Cause.** The implicit transaction became a block only at its second statement.

**Fix.** A write that Sync does not follow makes it a block. LOCK and the commands that commit by themselves do not, as in
PostgreSQL.

**Cost.** None.

**Test.** `PipelineTransactionTest.firstStatementDefersItsConstraints`.
