# Temporary DDL kept names that it had resolved before an awaited rename

Status: fixed

**Found by** an independent tester (a model): `temporary_claim_misses_awaited_rename.py`.

**Symptom.** At READ COMMITTED, temporary DDL waited for another session's rename or drop, and then committed its stale
definition. A partial index returned the rows of another label.

**Cause.** `TemporaryStorage.updateUses` locked the catalog record and ignored its value.

**Fix.** If the locked record differs from the snapshot's, the snapshot is refreshed, which reruns the statement. An unconditional
refresh would let unrelated DDL fail it again.

**Cost.** One more read for each newly used object. Not measured.

**Test.** `TemporaryDependencyRaceTest`.
