# Ledger throughput

## Problem

The goal is 40,000 write transactions a second with five nodes and pgbench on 32 cores: 800 µs of CPU for
each. The [baseline](baseline.md) spent about 1,700 µs.

## Roofline

A write transaction brings 9.25 round trips, its share of tracking reads included. On this virtual machine a
dependent load that misses the 1 MB L2 cache costs 170-230 ns even in an 8 MB array, so there is effectively no
L3, and waking an idle core needs an exit to the host. Both were worse than the paper estimate assumed.

| µs for each write transaction | Paper estimate | Baseline | Best run | Floor here |
|---|---|---|---|---|
| pgbench | 260 with the server's round trips | 490-550 | 170-190 | 170 |
| Coordinator's event loops | 50 for execution | 770-870 | 290-330 | 125 in the kernel (42% of the profile), and about 60 |
| Replication and log, five nodes | 30 | 140-200 | 70 | 50 |
| Apply and compaction, five nodes | 300 | 270-350 | 190-230 | 120 |
| Total | 640 | about 1,700 | about 770 | about 525 |

The scheduler leaves 15-20% of the host idle under any load that was tried, so the roofline is near 50,000.
The best run reached 37,405, at a p99 of 26 ms with 512 clients.

## Experiments

Most rows are one run, on a host whose steal moved between runs, so differences under 10% mean little.
pgbench's own CPU for each transaction shows how slow the host was; "ratio" is the event loops' CPU over it.

| Change | Before | After | Verdict |
|---|---|---|---|
| No TLS on a loopback listener with no password | 14,865 a second; pgbench 445 µs | 17,654; 320 µs | Kept |
| 12 event loops instead of 32 | 17,654; loops 608 µs | 24,744; 450 µs | Kept, as 14 |
| 8 event loops | | 16,895, saturated | Too few |
| 8 pgbench threads instead of 32 | 24,744 | 27,748 | Used for the figures |
| Sorted apply batches | Followers 39-47 µs | 23-44 µs | Kept; see [row-store.md](row-store.md) |
| Row cache | Ratio 2.15 | 1.86-1.89 | Kept |
| Huge pages and a 6 GB initial heap | Ratio 1.87 | 1.79 | Within noise; not kept |
| Unpartitioned filters, 256 MB memtables | Ratio 1.87 | 1.67 | Not kept: a filter miss would load a megabyte once data exceeds the cache |
| Followers apply every 50 ms | Followers 26-28 µs | 19 µs | Not kept: 4% of the total, and follower reads would wait |

**TLS was a surprise.** libpq prefers TLS, the peer offers none, and Quorate offered a self-signed certificate
to everyone. It showed only when `SslHandler` turned up in the first profile.

**Allocation is flat.** About 28 KB for each transaction, and no site has 5% of it, so it was left.

### Early or late lock release

Built both ways, in the commit "Add switches for the throughput experiments", which the next one removes.

| Locks released | Default workload | p99 | `HOT_PERCENT=100` | p99 |
|---|---|---|---|---|
| When the commit is durable | 26,809 (steal 0.4%) | 126 ms | 7,635 (steal 0.2%) | 427 ms |
| When it is appended | 29,696 (steal 0.4%) | 28 ms | 12,969 (steal 13.5%); later 23,700 | 85 ms; later 9 ms |

Early release wins wherever a row is hot. Its price is the reply barrier: every read notes the newest undurable
commit that changed a column it reveals, and the reply waits for that commit. An update by primary key reveals
only that the row exists, so a queue of increments never waits for a disk.

### Shipping each statement, or the whole transaction at commit

In the same commit. Shipping at commit ran at 34,986 (steal 0.1%, ratio 1.86), against 29,696-33,330 for each
statement (ratio 1.79-1.89). The protocol threads saved 2-4 µs each. That is small because the events of many
transactions already share one message and one sync. Shipping each statement stays: it is the required mechanism,
and it spreads a large transaction's transfer over its run time.

### G1 or ZGC

| Alternating runs | G1 | ZGC |
|---|---|---|
| Steal 3-4% | 28,303, p99 27.6 ms | 28,227, p99 23.9 ms |
| Steal 1-2% | 31,615, p99 26.8 ms | 31,160, p99 25.6 ms |

Throughput is equal. G1 paused 7-11 ms in the steady state, but 105 ms on average during a bulk load on eight
cores, and up to 271 ms: over half the election timeout. So ZGC runs large heaps. G1 stays on small ones, where
compressed pointers decide whether a large transaction fits.

## What is left

- **Fixed-rate latency.** A named Parse outside a transaction costs a quorum round, and pgbench sends 21 for each
  client, synchronously. That backlog lasts 0.3 s or more and sets the p99 of a short run. A first attempt to
  exclude it from the figures had a broken filter, and three rounds of fixed-rate runs showed only that backlog.
- **First runs are slow.** The first run on each fresh machine had 8-18% steal. The guess, not confirmed, is that
  the host backs memory on first touch; it is why ZGC gets a soft limit of a quarter of the heap.
- **Reads on the coordinator** wait for its apply thread, though its version chains could serve them at once.
- **Overload.** With 34,000 connections, throughput fell to 3,300 and stayed there. The first guess was the data set:
  with 20,000 shipments, each batch locked a quarter of the table. With a million it fell to 2,750, so that was wrong.
  The next guess, convoys among the 4,096 admitted transactions, was a part of it; see
  [admission-control.md](admission-control.md).
