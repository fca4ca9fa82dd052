# Which thread runs a statement

- Area: Sessions and clients
- Decision: Short statements run on the event loop, and long ones on platform threads
- Measured: A third less CPU than virtual threads

## Problem

A ledger transaction is nine or ten round trips, each with a few microseconds of SQL work. Whatever
a statement pays to reach its thread is paid 370,000 times a second at the target rate. Yet a
statement can also wait for a lock, or scan for a minute, and must then not delay its neighbors.

## Options

1. **Inline.** Start on the connection's event loop in non-blocking mode. At a lock wait, discard the
   attempt and run it again when the lock is granted. After 400 rows of work, discard it and run it
   again on a worker.
2. **A virtual thread for every statement**, with blocking waits. The event loop only does I/O.
3. **A pooled platform thread for every statement.**

Commit b26ac1a has 2 and 3 behind `-Dquorate.workersOnly` and `-Dquorate.virtualWorkers`. A
thread for each connection with blocking sockets was not built.

## Measurements

One node with `-XX:ActiveProcessorCount=4`, 50,000 shipments, pgbench with 32 clients on dispatch and
move, 10 s of warm-up and 6 s measured, in three alternating rounds. Other work kept the 32-core
host at a load average of 22 to 26, so CPU time is the steadier figure. It covers the whole process,
including the log, apply and compilation.

| Design | Transactions a second | CPU for each, µs |
|---|---|---|
| Inline | 10,461 / 9,351 / 13,693 | 450 / 410 / 369 |
| Virtual threads | 12,552 / 8,040 / 11,134 | 570 / 673 / 651 |
| Platform threads | 9,548 / 6,792 / 9,887 | 757 / 874 / 729 |

Virtual threads had the higher throughput in the first round. That flag limits the JVM's pool sizes
and not its cores, so the hand-off designs ran on twice as many threads as the inline one.

The second question was what should run the long statements. Four endless scans with a 2 s timeout
were started, and 0.5 s later a count of 30,000 rows:

| Workers | Time of the count, ms |
|---|---|
| Platform threads (design 1) | 57 / 62 / 74 |
| Platform threads (design 3) | 66 / 78 / 51 |
| Virtual threads | 1,547 / 1,544 / 1,576 |

Virtual threads are not time-sliced, so the count ran only after the scans had timed out. On a
two-core node, two reports would stop every batch.

## Decision

Inline, which saves a third of the CPU against virtual threads and half against platform threads.
The plan was to run long statements on virtual threads; they run on platform threads instead. The
price is a limit of 1,024 long statements for each node, and an attempt of up to 400 rows that a
long statement does twice.

## Platform threads then starved the heartbeats

Time-slicing has its own failure. With five nodes confined to four cores, 400 endless scans on the
coordinator for 6 s caused an election in every run: the protocol thread was one of 400 runnable ones.

- **A lower kernel priority for workers.** A worker that holds a lock, or has to reach a safepoint,
  would be starved by short statements at saturation. Not built.
- **A semaphore of running workers.** Every place that blocks, from lock waits to `pg_sleep`, would
  have to give its permit back. Not built.
- **A rate limit on elapsed time (chosen).** Every 4,000 rows a worker charges the time since its
  last check to a shared clock that runs at the number of cores, and sleeps if that clock is ahead.
  It charges elapsed time and not CPU time, because on a shared host a CPU budget would never be used up.

Four clients updated one row through a follower meanwhile. The builds alternated, and other work
kept the host at a load average of 79 to 100, which is why the rates are so low.

| Build | Runs with an election | Updates a second, in the three 2 s intervals of the scans |
|---|---|---|
| No limit | 3 of 3 | 113, 16, 0 / 76, 26, 36 / 58, 40, 38 |
| Rate limit | 0 of 3 | 188, 369, 290 / 43, 245, 448 / 36, 63, 354 |

## Cursors follow from this

A transaction runs one statement at a time, and its snapshot can advance between statements. A
cursor that kept the executor's iterators across statements would see later writes in its lookups.
So a portal is suspended by blocking its worker, one chunk ahead of the reader. If the transaction
runs anything else, the portal first runs to its end into a buffer. The usual fetch loop takes
constant memory, `SCROLL` and `WITH HOLD` need no support from the executor, and the cost is that
a write inside a fetch loop makes the first iteration slow.
