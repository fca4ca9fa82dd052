# After a failover, a statement that had consumed a slot ran again

Status: fixed

**Found by** an independent tester (a model), with `failover_retry_loses_slot_changes.py`.

**Symptom.** `INSERT ... SELECT` from the slot reported `INSERT 0 0`, and 200,000 changes were in neither place.

**Cause.** The slot functions marked their effect only in the reply that was lost.

**Fix.** All that change a slot have `PREVENTS_RETRY`, and announce a hidden call, as `setval` does. So does a non-transactional message.
The `peek` form is no longer marked at all. An `upto_lsn` of `0/0` now means no limit, as in PostgreSQL.

**Cost.** The statement gets 40001, and the consumed changes stay consumed, as after any error in PostgreSQL.

**Test.** `SlotIT.statementThatHasConsumedChangesDoesNotRunAgainAfterAFailover`, `callWithALastingEffectDoesNotRunAgainAfterAFailover` and `readsUpToAPositionOfWhichZeroIsNoLimit`.
