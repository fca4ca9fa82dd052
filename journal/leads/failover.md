# Leads on what a session sees in a failover

| Lead | Verdict | Evidence |
|---|---|---|
| A reader without `READ ONLY` fails after a large result, a catalog query or a volatile function | Fixed for a plain query's large result; otherwise open | [streamed-reader](../bugs/streamed-reader-fails-in-failover.md) |
| Row lock waits fail after a change of coordinator, or in an overload | Fixed after a switchover. After a failover and in an overload they remain, to keep the three seconds | [switchover-fails-lock-waiter](../bugs/switchover-fails-lock-waiter.md) |
| A switchover with 1,000 waiting transactions counts as a large failover | Fixed | `FailoverLockWaitTest.onlyACompletedSwitchoverLiftsTheDeadline` |
| A `READ ONLY` transaction with an ID or a lock fails in a failover | Fixed for table locks. An ID is recorded as aborted, and advisory locks end with their coordinator | [read-only-table-lock](../bugs/read-only-table-lock-fails-in-failover.md) |
| A cancel during an automatic `SAVEPOINT` misses a long statement | Fixed | [autosave-discards-cancel](../bugs/autosave-discards-cancel-of-long-statement.md) |
| The collector frees temporary storage after its node has been added again | Fixed | [readded-node](../bugs/readded-node-reads-freed-temporary-table.md) |
| A settled commit does not reset the count of crashes | Fixed earlier for a single commit, and now for a pipeline's | [settled-pipeline-commit](../bugs/settled-pipeline-commit-counts-as-crash.md) |
| A deferred trigger's `setval` is not announced | Fixed earlier | `DeferredWork.announceEffect`, `DeferredTriggerFailoverTest` |
| A follower's hung applier slows every batch | Fixed | [hung-follower](../bugs/hung-follower-slows-batches.md) |
| A procedure whose `COMMIT` is not reached gets 08007 | Open | [procedure-without-commit](../bugs/procedure-without-commit-gets-unknown-outcome.md) |
| An autocommit statement repeats its work after a failover | Unchanged, and not run | Its work is lost with its coordinator, and a 40001 would only make the client repeat it |
| Scratch stores and sort files escape the detection of a hung disk | Not run | `ScratchStore.scan` and `get` register with `ReadMonitor` now; `publish` does not |
| The watchdog's size allowance covers a hung row store | Not run | `Watchdog.getApplyStallMillis` still deducts it |
| With only the row store hung, detection takes 2.2 s | Not run | `Watchdog.findStall` still takes the shorter of the applier's and the log's wait |
| A transaction on a coordinator that was cut off in `COMMIT` got 40001 once | Not run | It had not repeated for its finder |
