# A canceled pg_advisory_lock was granted later

Status: fixed

**Found by** an independent tester (a model), with `canceled_advisory_upgrade_is_granted.py`.

**Symptom.** A session that held a key in shared mode came to hold it exclusively, without knowing.

**Cause.** The interrupt ended the wait in `SideTransactions.runStatement`, but left the holder transaction's statement
suspended with its request queued.

**Fix.** The interrupt is passed to that transaction, whose next attempt fails and withdraws the request.

**Cost.** None.

**Test.** `AdvisoryLockCancelTest`.
