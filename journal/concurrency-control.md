# Concurrency control

- Area: Transactions
- Decision: Locked writes, reads validated by column and predicate, and a snapshot that advances

## Problem

The default isolation is strictly serializable, and the peer runs at READ COMMITTED. The ledger has
three shapes that make a serializable scheme abort:

- `balance = balance + x` on a few hot accounts. Under snapshot isolation with first-committer-wins,
  every overlap is a 40001.
- `dispatch` reads `warehouse.unit_rate` while `move` increments `warehouse.scan_count` in the same
  row. Row-level validation sees a conflict where there is none.
- A batch scans and updates 5,000 shipments while about 100 moves change some of them.

PostgreSQL's own SERIALIZABLE shows the cost: 8,600 writes a second against 11,900-13,600.

## Options

| Option | Hot increments | Read beside increment | Batch | Readers |
|---|---|---|---|---|
| Two-phase locking | Queue | Reader and writer block each other | Blocks, and deadlocks on upgrades | Block writers |
| Optimistic, by row | Abort | Abort | Starves | Free |
| Serializable snapshot isolation | Abort | False positives | Starves | Can abort |
| **Locked writes, validated reads, moving snapshot** | Queue | No conflict | Locks as it goes | Free |

The first three were rejected on paper, not built.

## Decision

Writes take row locks and queue. Reads use a snapshot and are recorded with a column mask and, for a
scan, its predicate. The snapshot moves forward whenever the transaction locks a row that is newer
than it, provided that every recorded read gives the same result there. A commit is the last such
move, made under the mutex that also appends the commit record. So a transaction always behaves as
if it had run entirely at its current position, and one routine (`ReadSet.holdsBetween`) is all the
validation that exists. READ COMMITTED is the same code, forgetting its reads after each statement.

If a move invalidates only the running statement's reads, the statement is rerun inside the server.
It first runs on to its end, collecting locks. Stopping at the first conflict would make a
5,000-row update restart once for each concurrent writer; this way the second attempt holds every
lock and cannot be disturbed.

## Details that changed during design

- **The first snapshot is the last appended commit, not the last durable one.** The durable one
  seemed safer. But it needs the runtime to update the durable position before it acknowledges a
  commit *and* before it tells any follower, and it makes every hot row newer than the snapshot. With
  the appended position no such ordering exists, and a read of an undurable version only delays its
  reply (see throughput.md).
- **No version is installed at commit.** A write joins its key's chain when it is made, and points to
  its transaction's `Commit` object, whose sequence number is infinite until the commit. Committing a
  million rows holds the mutex as briefly as committing one.
- **No ordered index of recent versions.** A concurrent skip list would cost every write an insertion
  and a removal, to serve the few scans in read-write transactions. A scan instead filters the
  commits between the row store's snapshot and its own, which is about a millisecond of traffic.
- **An open scan validates its whole range**, and shrinks to what was consumed when it closes. Recording
  only the consumed part is wrong once the snapshot can move in mid-scan: a row ahead of the cursor
  could change between the old position and the new, and never be checked.
- **Sequences never wait.** The first design blocked `nextval` until its block was durable. With
  statements that are rerun instead of blocking, `SELECT setval(...), nextval(...)` would then loop for
  ever, because each rerun resets the block. A value is now an ordinary dependency on an undurable commit.
- **Intent locks on tables stay out of the lock table** until some transaction wants a stronger one.
  Otherwise five monitors would be taken 400,000 times a second.

## Bounded history

Validation needs the commits since the snapshot, so an idle transaction would hold memory without
limit. Past a sixteenth of the heap its view is frozen: it keeps its RocksDB snapshot and the few
commits above it, so it can read for ever, but it gets 40001 if it then writes. A transaction that is
busy rather than idle validates as it goes and lets old history go, so a long `INSERT ... SELECT` from a
quiet table commits under any load.

## Evidence

`ConcurrencyTest` runs 20,000 random transactions on eight threads, with a history limit of 20 KB so that
pruning and freezing race with everything, and replays the committed ones on a serial model in log order.
