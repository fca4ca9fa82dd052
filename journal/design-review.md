# Design review

- Area: Testing and reviews
- Decision: Three model reviews of structure, resource use and concurrency

There were four reviews. The first used scans, the [second](#second-review) read the source, the
[third](#third-review) read the concurrent code that followed 0.1.0, and the [fourth](#fourth-review) scanned the bytecode.

## First review

This is a model review of the code's structure, by a model that had written none of it. The question
was whether code written in parallel had left oversized files, repeated logic, dead code or switches.

### Method and findings

| Check | Result |
|---|---|
| Files over 500 lines | One, `ReadWriteTransaction` (553). The next has 440 |
| Methods over 70 lines, by a text scan | None |
| Runs of six or more identical lines | Six, in record `with…` methods, parameter lists and literal tables. None is logic |
| Methods and constants that nothing names, by a text scan | `TransactionIds.getCounter`, removed. The other hits are reached by picocli, or register a type |
| System properties | One switch, `quorate.sqlThreads`, which docs/configuration.md documents |

The scan for unused names matches words, so it misses a dead method that shares its name with a live one.

### Left as it is

- `ReadWriteTransaction` implements the whole `Transaction` interface, in short methods that share
  one attempt's state. A split would expose that state between two classes on the commit path.
  The third review found a split that does not.
- SCRAM looked duplicated between `pgwire` and `sql.ddl`. Only `PasswordVerifiers` derives keys.
  What both hold is the stored form (one writes it, one parses it) and two constants, the iteration
  count and the salt length, which the decoy for an unknown user must match. Neither module depends on
  the other, and that is worth more than sharing two constants.

### Gaps closed

- `SHOW max_connections` failed. The value differs between nodes, so the login puts the node's
  effective limit into the session's initial settings, which travel with forwarded statements.
- `SHOW is_superuser` failed, because SHOW runs without a catalog. Keeping the value in the settings
  would have needed an update at every SET ROLE, rollback and ALTER ROLE. It is now planned as a
  read. `SHOW ALL` and `pg_settings` omit it, as in PostgreSQL.
- Named prepared statements were limited only by count, so 10,000 long ones could fill the heap. A
  session now has 256 MB for them, by the estimate that already limits planning. The limit is for
  each session; `SessionMemory` has since added one for a node's total.

### A flaky test

`ProtocolTest` failed once with "Address already in use". The server module's tests asked the kernel
for an ephemeral port, closed it and bound it later, so another socket could take it in between.
Three copies of that probe are now `TestPorts`, which picks below the ephemeral range.

## Second review

Another model that had written none of the code read these in full: `pgwire`, `jdbc`, `cli`, the
scripts and packaging; `sql.parser`, `.system`, `.type`, `.function` and `.codec`; `storage.rows` and
`.snapshot`; and `server` except for `replica` and `admin`. Each suspicion became a query. About 170
were compared with PostgreSQL 15, and about 90 that were built to take time or memory ran on a 2 GB node.

### One statement could stop a node

| Statement | Cause | Change |
|---|---|---|
| `'a' ~* '[\u0080-\uffff]'` never ended, on an event loop | RE2/J folds case by walking a cycle that mixes its own old tables with the JDK's. From U+1C80 the walk never returns | `RegexCompiler` adds the other cases itself, as PostgreSQL does |
| `json_strip_nulls` of 5 MB, nested 400 deep, exhausted the heap | Each level kept a copy of its text | One streaming pass |
| A row or argument list of 100 values of 30 MB exhausted the heap | Each value has a limit, and their sum had none | `HeapGuard` |
| A jsonb object with one 10 MB key and a million short ones ran for minutes, past its timeout | Each comparison measured both keys | Keys of very different lengths are not measured |
| `#>` on deep json, `array_position`, `array_replace` and `to_char` with `TH` ran past their timeouts | Loops that charged no work | They charge it, have a limit, or do the work once |

The process exits when the heap is exhausted, and a session repeats a lost first statement on the
next coordinator. So, by reading, one such write could have stopped one node after another.

There were three options for the sum of large values. Counting the bytes that a statement creates
would refuse a scan that streams them. Counting live bytes needs a release at every place where the
executor drops a value. `HeapGuard` asks the collector instead, only for a value of 256 KiB or more,
and only when the heap is 75% full. Its price is a full collection at that moment, which G1 was
about to need anyway, and an outcome that depends on what else the node holds.

The first guess for the regular expression was that 5,000 wide ranges were slow to fold. One range hung too.

### Wrong results

| Case | Was |
|---|---|
| `SESSION_USER` as a role in DDL | The current role, so after `SET ROLE`, `ALTER ROLE SESSION_USER PASSWORD` changed the wrong one |
| The JDBC wrapper's `commit()` after a failover | 40001 from its query of the ID, with the transaction left open, so the retry got 25P02 |
| `SIMILAR TO '[[:alpha:]_]'` and `'[^]%]'` | The first `]` ended the bracket |
| `'é' ~ '[\W]'` | True |
| `to_date('2021-366', 'YYYY-DDD')`, `SSSS` of 99999, `FF3` of six digits | The next year, the next day, and no rounding |
| `interval '1 2'`, `json_object` of four columns, ISO weeks with Gregorian years | Accepted |
| `split_part` of a text with millions of fields | 54000 |
| `--cluster` with an underscore in a host name; `--node-id 5000` | Refused; accepted by the option parser |

PostgreSQL limits `to_char` of a float to its significant digits, and gives `MSK` its historical
offsets. Both differences remain, and docs/compatibility.md lists them. `4.9e-324` for `5e-324` has since been fixed.

### Structure

| Finding | Change |
|---|---|
| Two JSON mappers, two recursive deletions, two address parsers, two name truncations, two UTF-8 validators, two formats of a zone's abbreviation | One of each |
| Five methods of 63 to 74 lines | Split |
| Five SQLSTATEs that nothing used, a branch of `CREATE SCHEMA` that the parser made unreachable, and an unused `Volatility.getCode` beside a copy of its logic | Removed or put to use |

Dead methods were found from the constant pools of the class files, by name and descriptor. Six
tests have no assertion in their own body; each calls a helper that asserts. The masks of interval
fields stay in both the parser and `IntervalFormat`: they are six constants of PostgreSQL's.

### Tests on two cores

- `PostgresServer` chose an ephemeral port, ran `initdb`, and only then bound it. It now reserves a
  `PortRange`. That class had a race too: it probed a range before reserving it, and so could take
  the port of another cluster's restarting node.
- The differential schedule gave a statement 100 ms to start waiting, and now reads `quorate_locks`.
- One test ran a cold `UPDATE` under a statement timeout of 200 ms.

## Third review

A third model that had written none of the code read `storage.rows` and `transaction` nearly in full;
admission, statement execution, session memory and the exit signal in `server`; and the parallel
executor, bulk DDL, temporary storage, `MERGE`, `DO` and deferred checks in `sql`. It only skimmed the
changes to `replication`. It did not read those to the parser, the functions, most of the planner or `cli`.

### Defects

| Defect | Effect | Change |
|---|---|---|
| After 32 ascending ranges, `RangeReader` steps to the next one. If that step met an uncached block on an event loop, no list held the reader | A RocksDB iterator and snapshot stayed open for the life of the process, with their memtables and files. An `IN` list or a small join on cold data was enough | It is closed on failure |
| Deferred checks were in no account, and outlive a rollback to a savepoint | 31 rolled-back inserts of 10 MB ended a 700 MB coordinator with `OutOfMemoryError` | They count toward the transaction's size. The 18th insert now gets 54000 |
| The scan index of `WriteSet` kept undone keys | Their entries and old values stayed on the heap, uncounted | Undo removes them |
| `AscendingLookup` kept the write buffers of its creation | Each paused `COPY` or parallel join could hold two drained buffers | It follows drains, as `RowIterator` does |
| Fenced transaction IDs were never removed | One entry for each commit in doubt, until the term ended | See below |
| `readCurrentData` did not end its transaction if the worker pool refused it at once | A leaked snapshot | Fixed; by reading, with no test |
| One fork could validate a `RangeRead` while another shrank it | A data race on the bounds | They are volatile; by reading, with no test |

The first four have tests that failed before. The growth of `History` under aborts had already been fixed.

A fenced ID cannot simply expire, because a delayed request may not have used it yet. Reading the
stored outcome at each commit would cost every transaction a lookup, and a timer would make safety
depend on a clock. Instead the hourly retention mark removes the IDs that are over an hour old and
not open, and no transaction with an ID up to the highest removed one is admitted afterwards. The
price is 40001 for a transaction that runs its first statement over an hour after it got its ID.

### Fault injection

A temporary patch made cache-only reads fail at random, as an uncached block does, and counted open
iterators and snapshots.

| Run | Result |
|---|---|
| The 622 tests of `sql` other than the fuzzer, with up to six discarded attempts for each statement | All passed, with no iterator open at the end. This was before the first fix above, so it missed that leak |
| Three nodes for 200 s: 25,600 transactions of transfers with savepoints, deferred unique swaps, `IN` lists and parallel sums, beside index builds, `MERGE` and timeouts of 1 to 60 ms | Every sum was right, 220 deadlocks were detected, and nothing hung. Each node ended with no iterator and one snapshot |

### Structure

| Check | Result |
|---|---|
| `ReadWriteTransaction`, 544 lines | `StatementRunner` took the attempt loop and all of an attempt's state, leaving about 410. No file has over 450 |
| Runs of six identical lines | Nine pairs: parameter lists, tables, `with…` methods, and test code |
| Repeated definitions | The length of a table's key prefix stood three times in `storage` and `transaction`, and a key's successor twice. Both are now in `Keys` |
| Unused names, by a text scan | `RowLayout.clearSlots`, and a constant that only tests used. Both are removed |
| Methods over 70 lines | One, a list of setting names |

### Tests on two cores

The whole suite ran on two cores that other work shared, at load averages of 66 to 109 on 14 cores.
Every unit test passed each time.

| Run | Failure | Cause |
|---|---|---|
| 1 | `LedgerIT`, 54000 in its load | A real defect in the size limit, not one of speed; see large-commits.md |
| 1 | `FaultsIT`: a node shut down cleanly although the test had not stopped it | Not found. Only a signal or the end of its standard input does that, and it logged neither; it now logs both. A stray signal on the shared machine is the guess |
| 2 | `FaultsIT`, outages of 5.8 and 3.3 s | The test took a series of conflicts for an outage; see fault-testing.md |
| 3 | None, in 1,259 unit tests and 70 on real processes | |

## Fourth review

A model that had written none of the scanned code checked the structure again, at about 150,000 lines.

| Check | Result |
|---|---|
| Unreferenced methods, by owner and descriptor in the class files | Three, all removed. A text scan missed each, because a live method shares its name. Seven more are used only by tests to observe or configure a component, and stay |
| Fields that nothing reads | Only padding, the sinks of prefetches, and a type that registers itself |
| Runs of six lines that are identical or have the same shape | 390 pairs, of which 12 are identical. Those that were read are declarations of options and fields, accessors, `with…` methods and test data |
| Repeated logic, found by reading | Locking a directory (twice, and about to be a third time), reading a metric in tests (three times) and a test node's configuration (three times). Each now exists once |
| Files over 400 lines | 16, and none over 480. `Planner` and `ExpressionBinder` each had a second job, now `ProjectPlanner` and `SubscriptBinder` |

The block that `ArchiveListCommand` and `RestoreCommand` share is the annotations of different options, and has no logic to extract.
`RegexParser`, `ConnectionHandler` and `ExecutionContext`, at 425 to 428 lines, are short methods around one state, and were left whole.
