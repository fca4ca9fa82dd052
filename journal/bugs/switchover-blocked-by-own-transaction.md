# quorate_switchover() waited for its own transaction

Status: fixed

**Found by** an independent tester (a model), with `switchover_blocked_by_own_transaction.py`.

**Symptom.** In a transaction block it failed after 6 s, and delayed other sessions meanwhile.

**Cause.** The call itself opened a transaction on the coordinator, which the switchover then tried to drain.

**Fix.** A statement that is only one call of the status, switchover or membership functions no longer starts the block's
transaction: it runs on the session's node, as in autocommit. If the block has already run another statement, its transaction is
open like any other, and the switchover is refused, since it promises to fail none.

**Cost.** A few type tests at the start of each read-write transaction. Not measured.

**Test.** `MaintenanceIT.showsOpenTransactionsAndRefusesBadRequests`.
