# The manual promised less than before, in places that the known issues omitted

Status: fixed

**Found by** an independent reviewer (a model), who compared the README, docs/ and the changelog with the promises of d28f5e9.

**Symptom.** Two cases of [lost commits](old-disks-without-evidence.md) and several [differences from PostgreSQL](differences-added-to-the-manual.md) were only on
their own pages. So were these costs of fixes, in which one promise yields to another:

| Narrower than at d28f5e9 | What takes precedence |
|---|---|
| [A disk stall of 1.5 s can cause an election](ke1-two-hung-disks.md) | The three seconds |
| [53000 can come after 0.1 s in a queue](ke6-queue-timeouts-add-up.md) | The three seconds |
| [A row lock wait gets 40001 in a large failover's backlog](failover-backlog-holds-row-waiters.md) | The three seconds |
| [Writes and logins get 57P03 after 2.5 s of a slow takeover](slow-takeover-holds-writes-and-logins.md) | The three seconds |
| A read timeout of 1 s can expire in a slow failover | The three seconds: [a node without a coordinator must let its clients leave](../longest-waits.md) |
| [A faulty successor gets up to 500 ms more where all disks are slow](ke8-successor-resigns-on-slow-disks.md) | The three seconds, which repeated elections would pass |
| [A session ends after 08007 for its temporary definitions](ka5-unknown-outcome-drops-temporary-tables.md) | No lost rows |
| 08007 from the wrapper for `setval` and administration functions; 40001 instead of a rerun after an advisory unlock | One outcome: the statement may already have had its effect |
| Limits on [the catalog](large-catalog-prevents-restart.md), [a transaction's log](open-transaction-fills-every-disk.md), [paused portals](paused-portal-limit.md), [passwords](password-normalization-blocks-all-ddl.md), [file descriptors](file-limit-halts-node.md), [`quorate_locks`](lock-view-exhausts-heap.md) and [a backup's old rows](kl4-long-reads-keep-obsolete-files.md) | No client takes a node down |
| [A `READ ONLY` transaction that has taken an ID or a lock gets 40001 in a failover](kl19-read-only-locks.md) | Mutual exclusion: the lock ends with its coordinator |
| [Flyway needed two settings](try-lock-misses-previous-holder.md) | Serializable by default, and no idle transaction holds the log |
| A cancel of a savepoint command has no effect, or fails the next statement | All or nothing: drivers ignore those commands' errors |
| [Some earlier definitions must be rewritten](../../CHANGELOG.md#upgrading) | PostgreSQL's results and errors |

**Cause.** Each fix changed its own page. docs/guarantees.md also still said both that the three seconds hold for each session and that they exclude queueing, and
docs/sessions.md that a reader never fails from a conflict.

**Fix.** The known issues have the open bugs, and name the trade-offs. Queueing past three seconds is called a violation. The README's first paragraph names the
failures that it means.

**Cost.** None.

**Test.** None, since no code changed.
