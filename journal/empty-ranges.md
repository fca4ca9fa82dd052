# Tombstones inside a scan

- Area: Storage
- Decision: Each table remembers the ranges that hold only tombstones
- Measured: A priority queue after 12 s: from 3,038-3,535 µs a job to 518-611

## Problem

[The row store](row-store.md#queues) skipped the tombstones at the start of a forward scan, which is all that the benchmark's
FIFO queue leaves. Sixteen other application patterns were then timed beside PostgreSQL, and one grew slower as it ran: a job queue with an index on
`(state, queue, priority, run_at, id)`. Each priority has its own deleted head. A worker passes a locked job of the first priority,
and then steps over every job that the second ever had. That was 70% of the event loops after 15 s, in which the CPU for each job
rose from 1,041 to 1,810 µs. PostgreSQL took 540. One stuck job at the head of a FIFO queue has the same layout, and backward scans had no help at all.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| RocksDB's settings for tombstones | Measured before, with little gain. Here most tombstones were still in the write buffer |
| Drop a key's put and deletion together in the write buffer | It needs proof that RocksDB lacks the key, and does nothing for a backlog |
| Key the existing bounds by the previous row instead of the scan's start | The previous row is a different job each time |
| One range for each gap, cut at its lowest put | An insert of the first priority lands just before the second's tombstones, and would cut them all off |
| **A set of empty ranges for each table, split by puts** | Chosen |

One call of RocksDB's `Next` crosses a whole run of tombstones, so a scan cannot decide to skip once it is there. It
opens one iterator for each segment between known ranges.

| Question | Answer |
|---|---|
| Which pieces survive splitting? | The 16 whose bounds share the shortest prefix. Two successive inserts enclose nothing |
| What keeps a nearly empty queue from paying 16 seeks? | A step that opens two more segments records their union |
| What about puts between the scan's snapshot and now? | They are read from the write buffer. If it has drained them, the report is dropped, and the next scan makes another |
| What do older snapshots use? | The last 256 versions of the set, each for its own batches |
| How are tombstones told from a disk read or a lost core? | After a step of 100 µs, a seek that may skip only 64 keys. Before, every slow first step was recorded |
| What does that check cost? | 0.8% of the ledger's event loops on busy cores, when every slow step made it. Steps under 2 ms are now sampled in proportion to their time |

Only the first 128 steps of a scan are timed, so tombstones that lie beyond that many rows are never recorded.

With it, `SKIP LOCKED` fetches the row of an index entry by a point read. It had opened an iterator for each, which was 10% of
the event loops in a purge of expired sessions.

## Results

That queue on one node with 16 clients, three statements for each job, in three alternating rounds on fresh data. The 14 cores were shared,
at a load average of 70 to 105 and 0.2% steal. Server CPU for each job, in µs; the point read was not timed by itself.

| Seconds | Before | After | PostgreSQL 18, no standby |
|---|---|---|---|
| 0-6 | 1,590, 1,783, 1,625 | 859, 806, 737 | 883, 884, 882 |
| 6-12 | 2,389, 2,408, 2,258 | 609, 604, 574 | 947, 954, 893 |
| 12-18 | 3,038, 3,535, 3,238 | 611, 555, 518 | 950, 856, 947 |

In single runs, a LIFO stack and the purge of sessions gained nothing. Neither had been degrading.

**The ledger,** on one node with 128 clients, cost 316, 253 and 289 µs for each transaction with this, [index samples](composite-keys.md)
and skipped attempts, and 290, 259 and 260 with them reverted. That noise cannot exclude a few percent. In profiles, its scan was 6.0% of the event loops before, and 5.5% and 6.3% after.
