# A cutover completed beside a prepared transaction

Status: fixed

**Found by** an independent tester (a model), with `cutover_ignores_prepared_transaction`.

**Symptom.** Its row was committed later, and never arrived.

**Cause.** Only commits counted as writes.

**Fix.** Prepared transactions and sessions with a transaction ID count too, before writers start and after the comparison. They are read
before the slot, so none can commit unseen in between.

**Cost.** A session that has only written a temporary table also stops the cutover. The message names its process.

**Test.** `MigrateCommandIT.refusesAnotherSourceAndOpenWriters`.
