# Transactions larger than memory

- Area: Transactions
- Decision: A large transaction keeps its locks and writes in a scratch store, and logs its final rows in key order at its commit
- Measured: At `--memory 2g`, from a refusal at 1.8 million narrow rows to 20 million beside the ledger

## Problem

Each written key took about 300 bytes of the coordinator's heap for its lock and version, and every replica buffered the changes until
the commit record. A transaction was limited to 900,000 narrow keys for each GiB of `--memory`, and a deletion of 864,000 rows
with their index entries failed on a small node.

## Options

Only the last was built, so the others have no numbers.

| Option | Verdict |
|---|---|
| Escalate to a table lock | It stops the ledger for the minutes that a deletion of old rows takes |
| Write uncommitted rows to the row store, with a transaction ID | Every read would check visibility, and an abort would need cleanup on each replica. It changes the format that the ledger reads |
| Log the writes as they happen, and let each replica sort them on disk | Five sorts instead of one, and a merge at the commit record, for which a takeover waits. Savepoints reach the followers' files, and the log is held while the transaction is open |
| **Spill on the coordinator alone, and log sorted rows at the commit** | Chosen. Replicas only append to table files. The cost is a `COMMIT` that takes time in proportion to the rows |

## Design

- **One record for each key** in a RocksDB instance of the transaction's own holds the lock and the newest write. Its memory comes from the block cache.
  Key bounds for each table answer most lookups, so other tables and ascending keys cost no read.
- **Locks stay exact.** A request looks in each spilled transaction first. A conflicting lock is granted again in the lock table, where queues and
  deadlock detection treat it as any other.
- **A rollback to a savepoint changes no record.** Each has the number of its spill and its position, and the rollback shortens the valid part of each spill.
- **The commit record ingests files**, so its cost is a flush and a rename for each file. The commit has no versions in the coordinator's history.
  Later snapshots wait until it is applied, and earlier ones are validated against the bounds of its keys, which can give a false 40001.
- **A statement's queued events spill too**, to a temporary file in their order, and run in batches of `work_mem`. Deferred checks do not: they
  outlive statements and savepoints, and PostgreSQL also keeps them in memory.

## Results

Five nodes of `2g` and the clients shared four cores of a busy host, with the ledger at 100 transactions a second. Each figure is one run of 20 million
rows (`bigint`, `int` and 13 bytes of text), so only large differences mean anything.

| | `COPY` | `UPDATE` | `DELETE` |
|---|---|---|---|
| Statement, s, in the two runs | 60, 86 | 84, 96 | 99, 84 |
| Backlog in compressed bytes: `COMMIT`, s | 21 | 20 | 15 |
| The ledger's longest delay, ms | 2,509 | 1,734 | 1,592 |
| Backlog in decoded bytes and keys: `COMMIT`, s | 31 | 26 | 16 |
| The ledger's longest delay, ms | 609 | 362 | 349 |
| Its p99, ms | 304 | 210 | 137 |

The weights and the slowdown for a minority were not measured apart. The coordinator's peak resident size was 1,786 MiB in both runs.
Four kills of the coordinator, before, during and after such commits, stopped writes for 65 to 125 ms, and `quorate verify` then passed.

A SERIALIZABLE `DELETE` of a million parents, cascading to as many children, took 51 s while 100 transactions a second inserted into both tables and
updated other parents. None of those failed or took a second. On one node of `6g`, 3 million rows of 200 bytes with an index in random order took 60 s,
two thirds of the statement in the spills' sorting and their walks over locks and versions.

## What went wrong

- **The write limit had bounded other things.** The foreign-key events of a `DELETE` were in no budget, since each came with a counted write.
  Trigger events were counted until the transaction's end, so they limited it as before.
- **The apply backlog was bounded in compressed bytes.** Sorted keys compress so well that a window of 16 MiB held millions, and the ledger's reads
  waited behind them for up to 2.5 s. The window now counts decoded bytes and keys, and a commit also slows down for a minority that lags.
- **A `COPY` into an empty table never became a bulk load.** It switched at half of the memory limit, which a transaction that spills does not reach.
- **`commit()` returned before the commit had its position.** A concurrent index build, a migration and a subscription's worker each start their next transaction
  then, so it could overtake the spilled one, or miss its failure. They now call `commitInOrder`.
- **A scan leaked its iterator** when its first spilled write had to be read from an event loop. It showed only as a test's directory that could not be deleted.

Running the SQL tests with `-Dquorate.test.spillBytes=3000` makes nearly every transaction spill. That found the fault of `commit()`. The tests that still fail expect the memory limit, or no false 40001.
With the threshold of real nodes set to 2,500 bytes, the fault suite found no lost or wrong result. Three outages took 3.06 to 3.37 s, at a load average of about 40.

## Left

- A key costs 3 to 10 µs on one thread, most of it to create, sort and remove its lock and version. Spilling on a second thread is untried.
- Every snapshot waits for the ingestion, even one that reads other tables.
