# A subscription or a migration can silently omit changes

Status: fixed

**Found by** a review (models) of the subscription code, before its release.

**Symptom.** A subscription whose slot was ahead of its position continued without the changes in between. A restored cluster
caused that in both directions: it was behind the slot, and it took changes from the original. A replicated `TRUNCATE` of tables with
different owners could leave rows. A table with forced row-level security was never copied. A cutover succeeded without an unlogged table, a large object or a sequence
that the source had gained since the start.

**Cause.** A publisher starts at the later of the requested position and the slot's. The `TRUNCATE` ran as a `DELETE` of each table, to which
policies and row triggers apply, and the copy as the owner's `COPY`, which refuses policies. `quorate migrate` looked for omitted data only in its first run.

**Fix.** Each stream first compares the slot's position, and a restored cluster [disables its subscriptions](../subscriptions.md). Each owner's tables
are truncated, with no check of foreign keys. The copy ignores policies, as the changes do. Every run of `quorate migrate` looks for omitted data.

**Cost.** One more connection to the publisher at the start of a stream.

**Test.** `SubscriptionIT.stopsAtChangesThatTheSlotHasDiscardedUntilTheyAreSkipped`, `restoredClusterLeavesTheSlotToTheOriginalUntilItIsEnabled`,
`truncatesConnectedTablesOfDifferentOwners`, `copiesATableThatForcesRowSecurity`, and `MigrationIT`.
