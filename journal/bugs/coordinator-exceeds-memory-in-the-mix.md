# A node's resident size can pass `--memory` in the resource mix

Status: open

**Found by** the developers (models), with `scripts/resource-test --seed 1` at 940fd8f5, on 12 cores of a busy host.

**Symptom.** At `--memory 2g`, one node's peak resident size was 2,253 MiB. The others reached 1,654 to 1,814. No node exited, and no result was wrong.

**Cause.** Not established, since that run recorded only the peak. Three more runs of seed 1 did not repeat it. They had 4 cores,
`-XX:ActiveProcessorCount=2`, native memory tracking, and a sample of each node's resident size every 200 ms.

| Nodes | Seconds | Loads | Highest peak, MiB | Highest direct memory seen, MiB |
|---|---|---|---|---|
| 3 | 480 | All | 1,821 | 167 |
| 5 | 300 | The seven with large values, statements or commits | 1,798 | 249 |
| 2 | 540 | All | 1,862 | 242 |

The suspect is `LARGE_PARAMETERS`. The first run's peak came within 5 s of its end, and the third's during it, on the other node than
its clients'. That node was at 1,740 MiB, with 1,010 in the heap and 540 in malloc's arenas, just under the threshold of `NativeHeapTrimmer`.
Direct buffers then rose from about 80 MiB to 242 and fell again within a second, and native allocations of 29 to 64 MiB appeared. Neither
forwarded frames nor RocksDB's copies of wide rows are in a budget. Mapped files took at most 65 MiB in the samples, so they are an unlikely cause.

**Fix.** None was tried. A lower threshold for trimming would leave more headroom, but its effect cannot be shown without a run that exceeds
the limit. A cap on direct memory would fail allocations on the replication path.

**Cost.** None.

**Test.** `scripts/resource-test`. No shorter trigger is known.
