# Review against the specifications

A model review of `transaction`, `storage.rows`, `pgwire`, and the session, execution and forwarding
packages of `server`. The model had written none of that code.

## Method

- Every file of those packages was read, looking for an interleaving that breaks a stated invariant.
- 72 message sequences were sent to PostgreSQL 15, to a coordinator and to a follower, and the replies
  and the final rows were compared. They covered portals, implicit transactions, recovery until Sync,
  failed transactions, cursors and COPY. The coordinator and the follower never differed.
- Assumptions about RocksDB were compared with its source and wiki. The copies that were available
  are of several releases, not exactly 11.8.1.
- The handshake, SCRAM, cancellation and the use of Netty were only read.

## Fixed

| Defect | Effect | Evidence |
|---|---|---|
| A lock upgrade went to the front of the queue, and so could block an earlier upgrade that it was waiting for | Three transactions on one row (two foreign key checks, then an update and a delete) hung with no 40P01 | `LockingTest`, failed before |
| Detection ignored the wait of a request for an upgrade that had overtaken it | A deadlock of four was never found | `LockingTest`, failed before |
| A long statement could catch up past a schema change, then lock another table | A cascade could write with a plan that lacked a new index | `ConcurrencyTest`, failed before |
| A KEY SHARE read chose its version before the snapshot advanced | The value could be older than the position at which it was validated | By reading. The stress test in `ConcurrencyTest` did not hit the window |
| `settle` could read the rows of a frozen view and the commits of a newer one | 40001 for a committed transaction, if the thread paused for a second | By reading; no test forces the pause |
| `CREATE INDEX CONCURRENTLY` was run again after a failover | A second index, or with `IF NOT EXISTS` success with an invalid one. It now gets 08007 | `FailoverTest` |
| A side transaction checked for the end of the term before it began | After a re-election of the same node, a build could go on without its lost batches | `SideTransactionsTest` |
| A side transaction in doubt gave its statement a reply with no error | An empty command tag instead of 40001 | By reading |
| An intermediate reply reported that the session held no advisory lock | After a failover during COPY, the session went on without its lock | `FailoverTest`, failed before |
| A client that disconnected in a forwarded autocommit statement started its retry | A leaked stream, and a timer every 5 ms for minutes; nothing ran | `RoutedTransactionTest` |
| A second Execute of a finished portal ran `EXECUTE`, `FETCH`, `SHOW` or `SAVEPOINT` again | A prepared insertion ran twice | Comparison; `ProtocolTest` |
| An error of a `WITH HOLD` cursor at COMMIT left the transaction open and failed | Status E where PostgreSQL has I | Comparison; `ProtocolTest` |
| `DISCARD ALL` in a pipeline did not commit | A later error brought the settings back | Comparison; `ProtocolTest` |
| `RELEASE` kept a READ ONLY that was set after the savepoint | 25006 where PostgreSQL writes | Comparison; `ProtocolTest` |

For the upgrades there were two options. Queueing them in arrival order fixes the first case, but
turns its mirror image into a needless deadlock. Instead an upgrade waits only for holders, which is
what an upgrade that need not queue already did.

## RocksDB

| Assumption | Finding |
|---|---|
| `PERSISTED_TIER` skips the memtables when the WAL is off | It does once `has_unpersisted_data_` is set, which a write does before it inserts |
| A checkpoint holds every batch although the WAL is off | The Java binding leaves `log_size_for_flush` at 0, which always flushes |
| The hand-built `WriteBatch` | Its header, its records and the range deletion's tag match `write_batch.cc` and `dbformat.h` |
| Iterator bounds | Lower inclusive, upper exclusive, with no prefix extractor; the slices outlive the iterator |
| A failed flush or compaction is noticed | Later writes and flushes return the error, which fails the replica |

Reading found no leaked or twice-closed handle, no stale entry in `RowCache`, no wrong bound in
`EmptyPrefixes`, no reply that skips its barrier, and no error in Netty's reference counts, writability
or handler removal.

## Left as it is

- Event loops can block on the disk: a short statement's uncached reads, a cursor's temporary file,
  and the closing of a row store that a snapshot has replaced, which falls to its last reader. A stall
  of 0.7 s there aborts the transactions that are forwarded over that loop.
- While a transaction stays open, `History` keeps a small object for each applied batch. Only commits
  count toward the limit that frees them, so a load with nothing but aborts grows the list. `settle`
  keeps each fenced ID until the term ends.
- The SCRAM salt of a role that does not exist differs between nodes and restarts, and a real one does
  not. A client that asks two nodes can tell which roles have a password.
- A client that closes its socket without reading aborts its running statement. PostgreSQL finishes it.
- The differences in when an error is reported are in docs/sessions.md. Besides those, a pipeline counts
  as a transaction block for `LOCK` and `SET TRANSACTION`, and a failed transaction refuses to describe
  even a statement that returns no rows.
