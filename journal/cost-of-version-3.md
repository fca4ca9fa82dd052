# The cost of the fixes since d28f5e9

Several [fixes](README.md#bugs) add work to the commit path: a reply waits for its sequence reservation, a commit stamps its
locks, an insert without a key checks its row ID, and each read of the row store is watched. None was timed alone.

The two commits ran alternately on a 32-core virtual machine that ran nothing else, on a shared host:

```sh
SYSTEMS=quorate DRIVER=jdbc QUORATE_CLIENTS=256 WARMUP=20 SHIPMENTS=300000 benchmarks/compare.sh 1 20
```

The figures are write transactions a second, with the CPU steal.

| Trial | Commit | Run 1 | Run 2 | Run 3 | Median |
|---|---|---|---|---|---|
| First | d28f5e9 | 5,593 (41%) | 8,210 (36%) | 7,841 (38%) | 7,841 |
| | 20b20956 | 6,279 (39%) | 17,518 (0.3%) | 6,595 (40%) | 6,595 |
| Second | d28f5e9 | 16,146 (5.0%) | 19,218 (0.5%) | 20,242 (0.1%) | 19,218 |
| | 92f5fe84 | 18,695 (0.4%) | 19,305 (0.3%) | 18,385 (0.8%) | 18,695 |

The first trial measured the steal, and shows nothing about the fixes. In the second, the median is 2.7% lower, which is
inside the range of d28f5e9. Without the run that had 5% steal, the mean is 4.7% lower, so a cost of a few percent is likely.
Later commits, and the time of a failover, were not measured.
