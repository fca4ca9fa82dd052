# Leads on slots, subscriptions and migration

"Read" means that only the code was checked.

| Lead | Verdict |
|---|---|
| A stream's transaction ID repeats, a difference of positions is no size, and a consumer without a position gets transactions twice (KW19) | Documented differences, unchanged. Read. The protocol's ID has 32 bits, which PostgreSQL also reuses, though only at its wraparound. PostgreSQL also repeats what a slot has not stored as confirmed. A position in bytes would change every stored slot and consumer offset |
| After a disaster recovery, an undone transaction is committed; after a restore, a discarded one is aborted (KW14) | No fix. Read. The survivor's disk is the same whether the lost nodes committed its tail or undid it, and dropping the tail would lose acknowledged commits. After a restore, `aborted` agrees with the rows |
| `upto_lsn = '0/0'` returns no row | [Fixed earlier](../bugs/failover-retry-loses-slot-changes.md), and now tested |
| A failover repeats a non-transactional message, or a slot's creation or removal | Fixed earlier, and now tested |
| A slot function in a correlated subquery runs for each outer row | Not tried |
| A running READ COMMITTED statement logs no rows after its table is published | Unchanged. Read. It counts as a write before the publication, and a new slot waits for it, so a subscription's copy has its rows |
| An exported snapshot is released before its slot is visible | Refuted by reading: `Database.publishSnapshot` publishes the rows before it calls the listener |
| A forwarded `LISTEN` gets older notifications; an importer has the snapshot's privileges; a repair of generated columns needs a replica identity | Not tried |
| A paused coordinator holds the publisher's slot | [Fixed](../bugs/paused-coordinator-holds-publishers-slot.md) |
| A subscription refuses a `TRUNCATE` with a partitioned table's foreign key | [Fixed earlier](../bugs/subscription-refuses-truncate-of-partitions.md), and now [for the way back](../bugs/truncate-stops-reverse-subscription.md) |
| Publications by the root and by the leaf copy each row twice | [Fixed](../bugs/subscription-copies-partition-twice.md) |
| The settings of postgresql.conf are not copied | [Fixed](../bugs/migrate-omits-server-settings.md). Those of `ALTER ROLE ALL` were fixed earlier |
| A refresh has an empty search path, or the wrong order in a second cutover; a failed cutover leaves the subscription disabled; a repeated one hangs | Fixed earlier, with tests in `MigrateCommandIT`. [An owner's path](../bugs/migrate-check-accepts-unmigratable-database.md) is fixed now |
| A key with a generated column; passwords in arguments; the source's timeouts; `quote_all_identifiers`; a stale reverse subscription; the manual's sequence pipeline | Fixed earlier. Read |
| A table differed after a copy and a failover under load, with equal row counts | Fixed. It was seen once in `MigrationIT`, and once in a run of `pgbench` with five subscriptions, where one of them differed in 5 rows. The host's load average was 40 to 90, and both runs had the [new history check](../bugs/rewind-without-published-commit-is-missed.md). It did not repeat in 280 further table copies with concurrent updates, 80 of them around a failover, nor in 54 restarts of streams. A race in PostgreSQL that fits the second case is [reproduced and fixed](../bugs/table-copy-misses-unfinished-commit.md). It [does not explain the first](divergence.md), which fits [a loss of bytes at a socket timeout](../bugs/socket-timeout-discards-stream-bytes.md) |
| Passwords and grants that change after the first command are not copied again | Unchanged: the manual excludes changes of definitions during a migration |
| A catch-up stops with 42704 if the subscription gains a publication that is younger than a lagging copy | Open; no fix was built. PostgreSQL before 18 cannot decode such a change. A catch-up without that publication would have to end at its creation, which the stream does not show, and an error there would skip changes |
| During an upgrade from version 3, a stored literal is one that only the new release reads | Open; no fix was built. A refusal needs that release's input functions |
