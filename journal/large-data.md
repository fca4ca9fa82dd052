# Data larger than memory

- Area: Storage
- Decision: One cold read in eight fills the block cache, a purge marks no file for compaction, and scans skip spans of commits
- Measured: From 5,600-8,500 writes a second to 19,700-21,400, with a larger memory limit too. Spans, on five machines: from 7,000 to 11,300

## Problem

The goal is 12,000 ledger writes a second at a p99 of 25 ms over 110 million shipments, with purging, and with caches
of a fifth of the data on disk. The first attempt used five separate machines and 60 million shipments, 8.1 GB on each
disk. Each node had `--memory 4g` in a 4.6 GB control group, under 768 pipelined clients in a closed loop.

| Measurement | Result |
|---|---|
| Load, with `--memory 20g` | 852 s |
| Restart of all nodes, until a coordinator serves | 5 s |
| Writes a second before purging began | 7,100-8,300 |
| With purging, which held hot rows over several round trips | 2,700, falling to 2,200 over ten minutes; p99 of several seconds |
| Outage after SIGKILL of the coordinator | 681 ms |
| Rebuild of an empty replica under load | 79 s |
| Log size | 593-641 MB throughout |
| Resident memory after 16 minutes | 1.9-2.2 GB on followers, 4.1 GB on the coordinator |

After 23 minutes the coordinator had grown to the control group's limit. It stalled for a minute and was replaced.

## Roofline

With purging, a third of the writes are moves of a uniformly random shipment. Each reads the shipment, and checks that
its new event's key is absent. Four in five tracking reads are uniform too, and read the shipment and its events.
That is 2 x 4,000 + 2 x 2,400 = 12,800 uncached blocks a second. The disk served 11,000 to 15,000 reads a second for
all five nodes, in 0.14 to 0.4 ms each, so it was not the limit. CPU was. In cores, at 12,000 writes a second:

| Event loops | Workers that read the disk | Compaction, five nodes | Replication and apply, five nodes | Client |
|---|---|---|---|---|
| 3.8-4.7 | 2.3-3.4 | 1.6-4.2 | 2.7 | 2.4-3.1 |

A quarter of the loops' and workers' time is context switches and wake-ups, and a third is RocksDB's `Get`.

## First changes

No record of their measurements survives, apart from the shares that their commit messages give.

| Change | Reason | Evidence |
|---|---|---|
| Zstandard in 16 KiB blocks below the first level | Less disk, and a smaller index | A shipment now takes 84 bytes, against 135 above; the two were not measured apart |
| A statement that misses the caches is run again on a worker | A disk read stalled every session of its event loop | See the inline reads below |
| It stays a short statement there | It was planned again, and held its worker through lock waits | None |
| Validation compares inline key prefixes | A purge's range read was checked against every key of every concurrent commit | That was 18% of the event loops |
| Eight malloc arenas | Each arena keeps the cache blocks that were freed in it | With two, malloc was a fifth of the workers' time |
| Fewer, larger memtables; no last-level filters that cannot stay cached | Fewer probes and disk reads | None |
| A suspended scan pins no write buffer | It kept two on the heap | A test only |

The purge now sends its updates of hot rows together with its COMMIT when it is pipelined.

## Experiments on 110 million shipments

Five nodes and the client shared 18 of a machine's 32 virtual cores, and its one disk. Unrelated work saturated the
other 14 (load average 50 to 125). That mattered more than any setting: one build did 17,600
writes a second in a closed loop at no steal, and seven minutes later 9,700 at 4.6% steal, though with caches a quarter
smaller, periodic trimming and no huge pages for malloc.
**Every row below is one run**, so only large differences mean anything.

| Step | Control group, `--memory` | Closed loop, no purge | At 12,000 a second, with purge |
|---|---|---|---|
| Start | 1,750 MiB, 1312m | 5,600-8,500, while the load's last compactions ran | Backlogs; p99 1,495 ms |
| One point read in eight fills the block cache | The same | 13,100-17,100 | Backlogs; p99 740 ms |
| Larger caches, a fixed heap, huge pages | 2,970 MiB, 4098m | 12,200-15,100 | No backlog; p99 of each second 13-110 ms |
| Last-level filters are skipped unless they fit half the cache | The same | 15,200-17,500 | 13,300 disk reads a second, against 16,100-17,200 |
| A purge no longer marks files for compaction | 2,970 MiB, 3564m | 19,700-21,400 | p99 of each second 12-130 ms, mostly under 45 |

**Cache admission.** 10,000 cold blocks of 16 KiB a second replace a 200 MB cache every 1.3 s, together with the index
partitions and the accounts. Where the files exceed the cache, a read now fills it with probability 1/8, so a block
that is read often still enters soon. Scans follow the same rule, which was not measured by itself. A smaller database
always fills, since there each new file would otherwise be read eight times.

**Compaction on deletions.** A file with 60,000 tombstones in a row was compacted at once. A steady purge leaves that
many in every flush, so each 20 MB flush rewrote the 150 MB level below it, and the marks cascaded down. RocksDB's logs
of five nodes showed 0.45 cores of compaction each, 53% of it for marked files. With a threshold of 500,000 it was 0.31
cores, and 9%. The cost is that a smaller bulk delete keeps its disk space until an ordinary compaction.

**G1's heap.** With 30 MB live, G1 shrank the heap to 114 MB. It collected five times a second, with frequent remark
pauses of 9 ms. A fixed heap of 1 GB had one pause of 5 ms every 1.4 s. A default `-Xms` would stop a JVM whose
user sets a smaller `-Xmx`, so the launcher sets `MaxHeapFreeRatio=90`, which was not measured by itself.

**Subcompactions** were added against [stalls in bulk loads](row-store.md), with three other settings. On a million
shipments and 32 quiet cores, in single runs of 20 s:

| Setting | Writes a second | p99, ms |
|---|---|---|
| Four subcompactions (steal 2.7%) | 33,200 | 27; at a fixed rate, bursts in which 5.6% of writes took over 25 |
| **One** | 37,100 | 20.4, and no bursts |
| One, at lowered CPU priority | 37,700 | 20.3 |

For the second half of the large load, one follower ran with one beside four nodes with four, at about 110,000 shipments
a second. It kept up, with no level-0 stall. Switching at run time was the first plan, but RocksDB's Java API lacks it.

### Not made defaults

| Option | Result | Why not |
|---|---|---|
| Inline reads, with 20 or 24 event loops | 5.3-6.3 cores for SQL, against 6.1-7.0; the same p99 | A slow disk would stall whole loops. They [later became the default for resident files](row-store-layout.md) |
| Compaction at nice 19 | No visible change, in three intervals | |
| Compaction under `SCHED_IDLE` | With the cores divided, the median p99 of a second was 29 and 22 ms, against 39 and 35 in the intervals after each. No change when they were not | It starved in the long run, below |
| Ten cores for the coordinator, eight for the rest | p99 24, 28 and 1,283 ms, against 570, 1,101 and 1,332, alternating | An option of the benchmark |
| Nine, six for the followers, three for the client | 94, 3,195 and 601 ms in the same rounds | Worse |

### Native memory

Eight arenas did not end the growth. A coordinator with a row store budget of 742 MiB grew by 239 MiB in 150 s, and
malloc then held 1,346 MiB, of which 577 were free. Followers, which read little, did not grow that way.

| Option | Result |
|---|---|
| Huge pages for malloc (`glibc.malloc.hugetlb=1`) | The coordinator reached 860 MiB beyond its heap and row store budget, and was killed at its limit |
| `-XX:TrimNativeHeapInterval=10000` | Each trim returned 160-350 MiB, but took 190-990 ms, for which it locks each arena in turn |
| jemalloc 5.3, preloaded | Flat for 30 minutes, and malloc left the top of the profile, where it had been 4% |
| jemalloc on 32 cores | The coordinator was killed at its limit between two runs, during the client's verification queries, 960 MiB beyond its heap and budget. On 18 cores they once added 300 MiB. The cause was not found |
| The same with `narenas:8,dirty_decay_ms:1000` and a budget of 619 MiB | 2,036-2,088 MiB resident for 200 s, and at most 2,119 during verification |

The launcher does not preload jemalloc: it is a system library that the test suites do not run with.

## The 30-minute run

It kept the rate, with flat memory and log, and **missed the p99 of 25 ms**: [the figures](measurements-c58b583.md#data-larger-than-memory).
Two earlier starts were abandoned after about three minutes, with a p99 of 30 to 40 ms in most seconds, to try inline
reads and then `SCHED_IDLE`. Medians of each second's percentiles, over periods of two minutes:

| Minutes | p50, ms | p99, ms |
|---|---|---|
| 0-8 | 10-14 | 31-44 |
| 8-16 | 27-467 | 62-497 |
| 16-30 | 1,800-7,500 | 1,900-7,500 |

The coordinator used 8.8 of its ten cores at first, and 9.7 later. Two causes were found, and not separated:

- **`SCHED_IDLE` was a wrong guess**, made from intervals of ten seconds. The coordinator's compaction got a third of a
  core while about three threads waited, its files grew from 9,800 to 13,300 MiB, and disk reads rose from 13,200 to
  16,200 a second. The commit "Record the experiments on data larger than memory" has it in the script.
- In that build, each slow seek was followed by a second one that looked for tombstones, and every disk read is slow.
  That was 4.6% of the SQL threads' time. The check is now sampled.

Neither explains the miss. Without both, six minutes on the same cores still had backlogs, and a p99 of 2,705 ms.
On all 32 cores, 200 s had a p99 of 45 ms. Steal was 11.5% in that run's warm-up and 4.4% over the run; the median p99
of a second fell from 32 ms in the first 50 s to 17 ms in the last 25. No run had a quiet host.

With clients spread over all five nodes, so that four in five are forwarded, the same 18 cores carried about 9,000
writes a second. SIGKILL of the coordinator under that overload gave an outage of 98 ms.

## Five machines, with local execution

Five 8-core servers with `--memory 3g` and two 6-core clients, with pipelined pgjdbc over TLS, spread over all nodes.
[Performance](measurements-version-3.md#data-larger-than-memory) has the setup and the 30-minute run. Every row here is one run of 20 to 25 s.

**The network, not the data, sets the latency.** The same load on 300,000 cached shipments separates the two:

| Load | 110 million shipments | 300,000 shipments | The coordinator's steal |
|---|---|---|---|
| 4,000 writes a second: p50 and p99, ms | 51 and 96 | 47 and 90 | 17%, 14% |
| 800 clients in a closed loop: writes a second | 8,700 and 8,900 | 10,500 | 7% and 5%, 2% |
| 2,400 clients in a closed loop | 11,500 | 15,500 | 3%, 4% |

A write is about eight round trips in sequence, and the 3 ms round trip grows under load, because each machine's packets pass one
tunnel thread. At 2,000 writes a second, in a quieter minute, p50 was 24 to 26 ms. Each disk served 2,100 to 2,300 reads a second in 0.15 to 0.3 ms.

**The limit is the coordinator's CPU.** At 11,000 writes a second it is 87% busy, where a follower is 50 to 60% busy. In cores:

| Event loops | Tunnels and interrupts | Workers that read the disk | G1 | Compaction | Replication and apply |
|---|---|---|---|---|---|
| 2.7 | 1.5 | 0.9 | 0.7 | 0.5 | 0.6 |

The profile has no disk read on an event loop.

### Validation grew with latency

A purge deletes a shipment's events by a range, and its commit checked that range against every commit since its snapshot. Each
commit cost several cache misses, because other cores had written it. With 1,400 clients that was 28% of the coordinator's event loops.
It also fed back: a slower coordinator has older snapshots, and so more commits to check for each.

| Option | Verdict |
|---|---|
| A table of write stamps by key prefix | Not built: prefixes have no fixed length, and every commit would pay for it |
| An ordered index of recent versions | Not built: every commit would pay for it |
| **Summarize each 16 commits on first use** | Chosen. A `CommitSpan` is one array of key prefixes. A workload without scans builds none |

| Clients | Without spans | With them |
|---|---|---|
| 800, where latency is the limit | 9,300 writes a second, with 4.5 cores in the coordinator | 8,900, with 4.3 |
| 2,400 | 7,000, at a p99 of 1,360 ms | 11,300, at 480 ms |

Validation fell to 9% of the loops at 2,400 clients. A scan's search of the unapplied commits was another 8%, and now skips spans too.
That gain is lost in the noise: the build with it gave 10,400 at 4.7% steal, against the 11,300 above at 1.6%.

### Options that did not become defaults

The first guesses were the hand-off to a worker and the number of loops. They were tried with 800 clients, where nothing could matter.

| Option | Clients | Writes a second | The default's | The coordinator's steal and resident MiB |
|---|---|---|---|---|
| Inline reads | 800 | 8,300 | 8,700-8,900 | 7%, 1,329 |
| Four event loops | 800 | 9,000 | 8,700-8,900 | 9%, 1,825 |
| ZGC in the same 1,536 MiB | 2,400 | 9,200 | 10,400-11,300, with 2,300 MiB | 8%, 2,178 |
| `G1NewSizePercent=25` | 2,400 | 10,700 | | 7%, 1,773 |
| `MaxGCPauseMillis=40` | 2,400 | 11,800 | | 3%, 1,496 |
| `-Xms1536m -Xmn600m` | 2,400 | 13,400 | | 2%, 1,950 |
| Clients on the servers' machines | 1,000 | 10,900 | | Not recorded |

**G1's pause goal works against a saturated coordinator.** The open transactions and their history take over 10 ms to copy, whatever the
size of the young generation. G1 shrinks it to its minimum, collects five times a second for 15 to 25 ms, and promotes nearly every commit.
A fixed young generation gains a fifth, and is the only setting that passed 12,000. It is not the default, because a bulk load's young objects
all survive, so its pauses would approach the election timeout. A goal of 40 ms is the next thing to try, with the [resource mix](resource-mix.md),
whose pacing was tuned for 10.

### The load

It had one election. Minor collections of ZGC took 2 to 4 s, the heap of 8 GB filled during one, and the protocol thread stalled for 593 ms.
Long statements have since been made to wait for such a cycle; this load was not repeated. The coordinator's files peaked at 17,200 MiB,
twice their final size, because its compaction competes with the loader's statements.

## What is left

- A miss is attempted on the event loop first. Those attempts and the hand-off are about a tenth of the SQL threads'
  time. A statement that usually misses could start on a worker.
- Accounts and stock miss the row cache, whose log holds about 20 s of writes. Their lookups are another tenth.
- A scan that runs locally is executed again on the coordinator. That marks its transaction as diverged even if it wrote the same keys, so
  each purge is also rebuilt on its node.
- The coordinator's files grew from 9,100 to 13,300 MiB over the 30 minutes, with 12% of its CPU idle. Followers peaked at 11,400 to 13,100, and three of
  the four came back to about 9,300. Whether a saturated coordinator's compaction keeps up for hours is not known.
