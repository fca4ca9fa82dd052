# Review against the specifications

- Area: Testing and reviews
- Decision: Three model reviews against the protocol's and the libraries' documents

There were three reviews. The [second](#second-review) read the documents themselves, and the
[third](#third-review) covered the library and system calls that followed 0.1.0.

## First review

A model review of `transaction`, `storage.rows`, `pgwire`, and the session, execution and forwarding
packages of `server`. The model had written none of that code.

### Method

- Every file of those packages was read, looking for an interleaving that breaks a stated invariant.
- 72 message sequences were sent to PostgreSQL 15, to a coordinator and to a follower, and the replies
  and the final rows were compared. They covered portals, implicit transactions, recovery until Sync,
  failed transactions, cursors and COPY. The coordinator and the follower never differed.
- Assumptions about RocksDB were compared with its source and wiki. The copies that were available
  are of several releases, not exactly 11.8.1.
- The handshake, SCRAM, cancellation and the use of Netty were only read.

### Fixed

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

### RocksDB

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

### Left open

Event loops that block on the disk, the growth of `History` and of the fenced IDs, the SCRAM salt of
an unknown role, and four differences from PostgreSQL in the protocol. The salt and both kinds of growth
have since been fixed, and reads of rows have left the event loops. docs/architecture.md lists the disk
accesses that remain there, and docs/sessions.md the differences in the protocol.

## Second review

Another model that had written none of the code read every file of `pgwire`, `storage.rows`,
`storage.snapshot`, and the session, execution, forwarding, peer and HTTP packages of `server`.

| Against | Source |
|---|---|
| PostgreSQL | "Message Flow" and "SASL Authentication" of the 15.20 manual, sentence by sentence. Then 14 message sequences were sent to PostgreSQL 15, PostgreSQL 18 and Quorate |
| Netty | The close path of `SslHandler` and the read loop of the epoll transport, from public copies of other releases: Maven served no 4.2.21 sources for those two modules. The rest was checked from knowledge of the API, and by the leak detector |
| RocksDB | The Javadoc of `close` in the 11.8.1 sources. Handles, options, iterator status and checkpoints were checked from knowledge of the API; the first review had read the C++ |

### Netty

| Mismatch | Effect | Evidence |
|---|---|---|
| `SslHandler` delays a close by up to 3 s to flush close_notify | With a cluster secret, so in every real deployment, a forwarding channel to a silent coordinator stayed open for 3 s if its socket was full. Its sessions learn of the loss only from that close | `PeerEndpointTest`, failed before. The delay of the sessions follows by reading |
| Building an `SslContext` does not check that the key fits the certificate | The node started, and every TLS handshake failed. `sslmode=prefer` then goes on unencrypted | Seen with psql; `ServerTlsTest` |
| An exception in a `whenCompleteAsync` callback never reaches `exceptionCaught` | A defect in creating a session left the client waiting for 60 s | `HandshakeHandlerTest` |

The fault tests did not find the first: it needs a cluster secret and a full send buffer together.
The flush timeout is now 1 ms; 0 would mean no limit.

`BackupIT`, `MaintenanceIT`, `SessionFailoverIT` and `DiskErrorIT` ran with leak detection at
paranoid and a collection every 1.5 s. No leak was reported.

### Protocol

| The manual says | Quorate did | Now |
|---|---|---|
| A row limit applies to any portal that returns rows | Ignored it for `EXECUTE`, `FETCH` and `SHOW`, so JDBC's `setMaxRows` had no effect on them | Fixed |
| The statements of one Query share `statement_timestamp()` | Read the clock for each | Fixed |
| A command that cannot run in a block commits at once in a pipeline | Waited for Sync, so a later error undid the last step of `CREATE INDEX CONCURRENTLY` | Fixed |
| `is_superuser` is reported when it changes | Reported it only at login | Fixed, at the cost of one read round for each change of role |
| A `void` parameter is ignored in a function call | Passed it, so JDBC's `{? = call f(?)}` found no function | Fixed |
| Each Sync gets one ReadyForQuery | Skipped a malformed Sync after an error, and the client hung | Fixed |
| The SASL initial response is optional | 08P01 | Fixed |
| (PostgreSQL's behavior) A failed transaction describes a statement without rows | 25P02 | Fixed |
| (PostgreSQL's behavior) Nothing follows the startup packet's terminator | Ignored the rest | Fixed |

Each has a test in `ProtocolTest` or `HandshakeHandlerTest`.

### Suspected, and no defect

- The manual says that closing a statement closes its portals. Neither PostgreSQL 15 nor 18 does, nor Quorate.
- A pipeline is a transaction block for `LOCK` and `SET TRANSACTION`. PostgreSQL 15 disagrees and 18 agrees.
- A client that disconnects aborts its statement. The manual allows it: the statement "might" commit.
- Epoll reads on after the peer's shutdown although auto-read is off. The socket's buffer bounds that.
- `FrameChannel` never checks writability. Each session has one request or reply outstanding, which bounds it.
- `FrameChannel.channelInactive` does not call the decoder's. The decoder releases its buffer when it is removed.
- `RocksDB.close` drops errors. Nothing depends on the flush at close, because the log is replayed.

docs/sessions.md lists the differences that remain. They concern which message carries an error,
and follow from planning where the statement runs and from holding a reply until its commit.

The JDK's HTTP server has no limit on connections or on the time of a request, and its port has no
authentication, so it could use up the descriptors that `ConnectionLimit` saves. It now has both.

## Third review

A third model that had written none of the code found no mismatch with a specification. The leaks that
it found are in [design-review.md](design-review.md#third-review).

| Assumption | Source | Finding |
|---|---|---|
| A cache-only `get` of an uncached block fails as incomplete, and `keyMayExist` returns true | RocksDB issue 8453 reports success with an empty value instead, which would be a wrong row | It holds in 11.8.1. `CacheOnlyReadTest` now fails on a release where it does not |
| An iterator with a failed status is not valid, so the status is read only at the end | Issue 3558 shows the opposite in 2018; a later `iterator.h`, as ArangoDB's pull request 9019 quotes it, promises it | It holds; `UncachedReadTest` meets an uncached block in the middle of a scan |
| `recv` with `MSG_TRUNC` needs no buffer on TCP | tcp(7) | It discards the bytes |
| `CLOSE_RANGE_UNSHARE` closes descriptors only in the thread's own copy of the table | close_range(2) | It does |
| `closeForcibly` may close a deregistered channel | The Javadoc of Netty's `Channel.Unsafe`, from other releases | It fires no event, so no handler frees anything. `ExitSignal` removes the `SslHandler` first |

The changes to portals, prepared statements and `ParameterStatus` were read against knowledge of the
protocol. The manual was not read again, and no message sequences were compared.
