# Publications and replication slots

- Area: Replication and failover
- Decision: Writers of published tables log self-contained annotations, which any node decodes from its log; slots are replicated state with a lease
- Measured: One slot on a follower decodes 145,000 to 182,000 ledger transactions a second, and lags 16 to 28 ms at p99 under 12,000; publishing costs writers up to 6%

## Problem

Billing and analytics must follow the ledger with PostgreSQL's consumers, through failovers. The log had only puts and deletions of keys. It did not say whether
a put was an insertion or an update, and had no old values. In PostgreSQL a slot belongs to one server, which a failover loses.

## What is logged

| Option | Result |
|---|---|
| Derive changes from the puts, and read old rows from the store | Not built. A slot that lags has no store at its position |
| Add a kind and an old value to each put | Not built. It logs each row once, but a [spilled transaction](spilled-transactions.md) logs only its final rows, in key order, and a bulk load replaces a table's storage |
| Annotations: separate changes under one reserved key, each with its row | Chosen. They take no lock, are never stored, keep their order, and roll back with savepoints. A published row is logged twice |

A schema change logs its new catalog records as annotations, and stores the replaced ones under a history number. So a decoder restores the catalog of its start
from any node's present one, and follows it from the log. A table without a publication has no `RowPublisher`, so its writers pay one null check.

## Slots

- All slots are one replicated value, which the coordinator replaces by compare-and-set. A position is an event's LSN and an offset, so it is valid on every node.
- A consumer sends only within 1.5 s of a quorum read that shows its claim. A successor that cannot reach its node waits 2 s. So a paused node needs no fencing message.
- Storing a confirmed position is itself an event, which the consumer confirms in turn. The lease ignores such events, or an idle cluster would write for ever.
- Every node pins an exported snapshot at the event that creates the slot, since Debezium imports it on a second connection, which can reach another node.
- A rebuilt node has no old log, so it reads that from its peers. Copying the slots' log with the snapshot would make a stalled consumer delay a rebuild.
- Publishing takes no table locks, which deadlocked on several busy tables. It invalidates the writers' plans, and the creation of a slot waits for earlier writers.

## Failures and wrong guesses

- A snapshot request lacked the header of a commit record, so the first exported snapshot halted every node. Only a real consumer sent one.
- The apply thread stored a snapshot after it had published its LSN, so the slot's creator could miss it.
- With [concurrent DDL](concurrent-schema-changes.md), a schema change that overlapped the first publication would have had no annotations. Changes of publications now exclude the others.
- The test of real consumers twice seemed to find a stalled stream. First, it killed the coordinator during Debezium's start, whose `txid_current()` gives its
  transaction 40001 in a failover; Debezium retries that by default, which the test turns off. Second, Debezium confirms a transaction only when it receives a later one.
- A review suspected that a restored cluster's slots would skip commits at reused positions, and gave them a cluster ID. Its test showed that a restore already deletes them.
- The test of concurrent schema changes found no decoding error, but [one in the protocol](bugs/described-portal-returns-other-columns.md).

## Measurements

[docs/performance.md](../docs/performance.md#logical-replication) has the runs. The decoder reached almost three times its goal of 50,000 a second untuned, so it was not profiled.
The cost to writers is uncertain: the three pairs of 5 s gave +6%, -8% and -13%, and the first unpublished run had the coldest JVMs. The cost of an unused feature was not measured.
A time limit ended the third lag run, and PostgreSQL's runs on the same machine after their first pair.

With 4 cores for each node (0ddd748c, runs of 7 s), writers reached 15,974, 17,000 and 18,202 a second with a publication, against 15,322, 18,121 and 18,177. The slot decoded 167,261, 182,472 and 145,361
a second, and lagged 27.6, 15.5 and 19.0 ms. PostgreSQL 15 (5 s) reached 3,850, 4,642 and 4,185 against 4,449, 3,916 and 4,225, decoded 10,924, 13,522 and 11,946, and lagged 76 and 49 ms under 3,500 and 4,000.
Its decoding is [limited by the client's wake-ups](subscriptions.md#speed), and is three times as fast for a client that reads in bursts.

What remains, in the expected order of gain:

1. An insertion's annotation could refer to its put in a transaction that has not spilled, which would halve the added log.
2. `COPY` into a published table takes no bulk path.
3. The sender polls the log every 4 ms, which is most of the median lag of 5.4 ms.
