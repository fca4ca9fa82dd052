# Pacing an overload to the collector, the cores and the log

- Area: Sessions and clients
- Decision: Long statements are paced to the collector, the cores and the log
- Measured: From two elections in 200 s of the mix to none from pauses in ten minutes; rows of 30 MB can still exceed `--memory`

## Problem

[The resource mix](resource-mix.md) stayed within the budget and still caused elections, waits of seconds and a resident size over `--memory`.
The budget bounds what is live. It does not bound garbage, the rate of allocation, native copies, or the queue in front of a short commit.

## Method

Four virtual machines of 8 cores each ran a whole five-node mix at `--memory 2g`, every node in a cgroup v1 memory group, and told that it had 4 cores.
Steal was under 3%, but the load average was 10 to 25, so **every latency here includes waiting for a core**. Each build ran once on each machine, with seed 1 unless noted.
The machines differ in speed by up to a half. The GC logs, each group's `memory.stat` and stack samples every 250 ms were merged into one timeline, and each violation was read there.

## Collectors

The starting build, for 200 s:

| Collector | Elections | Longest ledger write, s | Loads finished |
|---|---|---|---|
| **G1** | 2, after full collections of up to 1,457 ms | 11.1 | 72 |
| ZGC | 19, with 10,000 allocation stalls | 9.5 | 86 |
| Generational Shenandoah | 11, with pauses of up to 2,001 ms | 26.6 | 57 |

A concurrent collector that falls behind stalls the protocol thread like any other, so G1 stays. The concurrent ones were not tried again with the pacing.
Regions of 16 MiB gave 14 full collections, and 4 MiB gave 2 to 6. With the later changes, 4 MiB regions and half as many mixed collections gave none in two runs, against 3 in two without.
Those runs also had a second marking thread, which the launcher does not set.

## Steps

Changes were measured in groups, so a row's gain belongs to all of its changes. The evidence for each one is in the next section.

| Build | Runs | Elections in a run | Full collections | Longest ledger write, s |
|---|---|---|---|---|
| Start | 2 of 200 s | 2 | 9, 18 | 11.1, 13.2 |
| Waits by occupancy; a start queue of parked threads | 4 of 200 s | 1 to 2 | 5 to 9 | 2.6 to 5.5 |
| Ingestion; validation by table; lingering connections | 4 of 200 s | 1 | 1 to 14 | 2.8 to 8.1 |
| Waits by promotion; room for large values; one large append at a time; rounds of tasks | 4 of 200 s | 0 | 0 to 1 | 2.1 to 4.1 |
| A start queue without threads | 4 of 200 s | 0 | 0 to 2 | 1.4 to 3.0 |
| Starts slow down while the cores are busy; the 2 MiB window | 4 of 300 s, seeds 1 and 2 | 0, 0, 0, 2 | 1 to 2 | 1.4 to 3.0 |
| Elements are reserved | 4 of 600 s, seeds 1 and 3 | 0 | 0 to 5 | 1.4, 1.5, 1.6, 13.9 |
| Slices of large events; shared work bypasses the queue; 448 MiB for the JVM | 2 of 600 s, seeds 1 and 3 | 0, but **the kernel killed one coordinator** | 4, 4 | 1.9, 2.2 |
| Netty's mode for little memory | 3 of 600 s, seeds 1 to 3 | **The kernel killed a node in two**; no other election | 1 to 4 | 1.2, 1.6, 1.8 |

## Causes

| Evidence | Cause | Change |
|---|---|---|
| The heap rose 18 MiB at each collection, 12 times a second, through a marking cycle of 2.6 s | Waiting began at 80%, and exempted the hundreds of 2 MB writers | From 55%, long statements wait after each collection for as long as makes the free heap last 2 s at that promotion |
| 940 MiB to full in 100 ms, with the budget not full | A statement allocates its values in a burst, into a heap of garbage | A large value needs room beside what the last collection left |
| 584 MiB live, with 173 reserved | Splitting functions and the array parser counted elements, not bytes | The element count reserves memory |
| Event loops in `Thread.start` | 450 statements became long at once, and each start waits for the new thread to be scheduled | `StartQueue` holds statements, not threads |
| 600 `SELECT DISTINCT`: four full collections; at `8g`, ZGC stalls | 300 ran at once, and each had checked the heap before its sleep in the throttle | Few start while the cores are busy, and the check follows the sleep. The longest ledger write fell from 6.2 s to 0.27, and from 7.6 to 0.10 |
| A loop that only spooled cursors for 2 s | Netty runs tasks for up to a second between polls | A round is the tasks that were queued, and 1 ms more |
| 35 ledger commits a second, for 6 s | Each waited behind up to 20 MiB of other writers' events | 2 MiB may be uncommitted while other commits arrive. A small transaction that blocks another is exempt |
| An election with no pause, beside rows of 30 MB | The protocol thread cleared and filled one direct buffer for each follower, and receivers regrew theirs every 4 MiB | The event's own array is sent in slices, and a receiver allocates once |
| 40001 for a writer that read a constant table | Its history was pruned | `PrunedWrites` keeps the last pruned write of each table. Reporting 53200 instead would have failed the same transactions |
| A closed connection with no error | A row that is half sent must be finished first | Its rest goes to a file, and the session is dropped |

**Resident memory.** A large commit was one RocksDB write batch, and then as large a memtable. That is read from the code: in a control group the old peaks
did not recur in 200 s. It is now ingested as files, except with a range deletion, which the Java interface cannot put in a file.
Native memory tracking then showed 337 MiB in Netty's pool on an idle coordinator, and 230 MiB of code, classes, stacks and collector tables. Large results
now stay on the heap until they are sent, and the JVM's allowance went from 320 MiB to 448. Smaller pool caches made no clear difference.
That was not enough. After 560 s, a coordinator at 1,780 MiB received several forwarded rows of up to 30 MB, gained 250 MiB within a second, and was killed.
A small node now uses Netty's mode for little memory, which pools only small buffers, and trims from 85% instead of 94%.
That lowered the level to about 1,600 MiB and did not end the kills. Both came within a second of several rows of up to 30 MB being committed and read back, with
no input buffered, from a rise of over 400 MiB. The likely source is RocksDB's copies of such rows in writes, reads, flushes and compactions. That is not confirmed.

## Costs

Three nodes at `2g` on one machine, alternating three times, in seconds. The later build predates the change of Netty's mode.

| | Before | After |
|---|---|---|
| The ledger's load, 300,000 shipments | 9.0, 9.1, 8.6 | 9.7, 10.2, 10.1 |
| Two inserts of 165 MB | 3.4, 3.8, 3.0 | 4.1, 4.6, 3.9 |
| Reading them with psql | 11.4, 10.8, 9.9 | 10.7, 11.8, 10.8 |
| The coordinator's peak resident MiB | 1,756, 1,742, 1,817 | 1,567, 1,571, 1,549 |

So large writes on a small node are 13 to 23% slower. Which change costs that was not measured.

## What went wrong

- **Waiting by occupancy alone** slowed statements that promote nothing, and the mixed collections too. A refusal came after 36 s.
- **Netty's own task quantum** changed little, because it reads the clock after every 64th task.
- **The queue made short statements wait.** A write on a follower that had to reload the catalog counted as long, and waited 12.8 s behind stalled readers.
  Work that all statements share now bypasses it. A statement also gives up its row locks before it queues, or the ledger would wait with it.
- **Alterations were hashed into slots**, which a migration of hundreds of tables filled, so 32 writers got 40001. Pruned ones are now recorded exactly; only a unit test has shown that.
- **Lingering connections were shed** by any small request, which freed 100 KiB and lost their error. They have a bound of their own.
- **Separate machines did not remove the noise.** With the coordinator and one follower on 8 cores each, 240 s had no election and no pause over 74 ms. But writes took up to 4.2 s, before the
  2 MiB window. Some took 1.5 and 2.9 s, which looks like retransmission on the saturated virtual network.

## Left

- A burst of several hundred sessions still delays the loop of a follower, which plans each statement before it hands it over.
- A refusal can come after 30 s, when a slow statement is shed late.
- Forwarded frames and RocksDB's copies of a large row are in no budget. Blob files, or a limit on concurrent reads of large rows, are untried.

## Turns

The queue was in arrival order, so the ledger's batch waited behind 600 inserts. Priority for small statements would need their size in advance, and turns by
session or role do not separate a burst from one application. The query IDs now take turns.

`TransactionPacer` had the same fault: 560 first attempts of one `INSERT ... SELECT`, at about 3 ms each, kept short writes waiting for 2.0 to 2.7 s, or until 53000. Favoring sessions
with a history would change the order in a storm of logins, and does nothing for a pool. After eight long statements of one query ID in quick succession, a loop now starts one
such transaction in each iteration, after all others. With that load alone, on three nodes and four cores, the longest short write fell from 2.7 s and three refusals to 0.81 s (one run each).
