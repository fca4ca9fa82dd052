# A statement that moved to a worker kept sequence values whose lock it had released

Status: fixed

**Found by** an independent tester (a model), with `rerun_keeps_sequence_value_without_lock.py`.

**Symptom.** Event IDs were not in the order of their row's versions.

**Cause.** A long statement releases its row locks before it queues, and its rerun reused the values of the first
attempt.

**Fix.** After that release, `SequenceDraws` discards the values if the rerun draws behind a row or advisory lock and
another session has drawn meanwhile. Always discarding them was rejected, since every `INSERT ... SELECT` of over 400
rows would leave a gap.

**Cost.** A gap of up to about 400 values in that case.

**Test.** `RerunSequenceOrderTest`.
