# After a lock wait, a long READ COMMITTED statement did not test a volatile condition again

Status: fixed

**Found by** an independent tester (a model), with `recheck_omits_volatile_condition.py`.

**Symptom.** `DELETE FROM cart WHERE is_empty(id)` deleted a cart to which the lock's holder had added an item.

**Cause.** The recheck assumed that a condition can change only with its columns.

**Fix.** If the conditions or the projections under a lock call a volatile function, every updated row gets the full recheck, which calls it
again. As in PostgreSQL, that includes an update to equal values.

**Cost.** One lookup in memory for each locked row of such a statement.

**Test.** `VolatileRecheckTest`, with seven forms of statement.
