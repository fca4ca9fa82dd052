# The holder of the schema lock queued behind other long statements

Status: fixed

**Found by** a reading of the code (a model) for KE4.

**Symptom.** Each later DDL statement of a transaction could wait up to 15 s for a worker, while all other DDL and the writers of its tables waited
for it. How much this added to the fault suite's waits was not measured.

**Cause.** DDL counts as long, and the queue of long statements did not consider the transaction's locks.

**Fix.** The holder of the schema lock starts out of order.

**Cost.** At most one more long statement runs.

**Test.** `SchemaLockHolderTest`.
