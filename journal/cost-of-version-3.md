# The cost of the fixes since d28f5e9

- Area: Benchmarks
- Decision: The cost of the fixes in cluster version 3 is measured for all of them together

Several [fixes](README.md#bugs-fixed) add work to the commit path: a reply waits for its sequence reservation, a commit stamps its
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

A third trial had `QUORATE_CLIENTS=384`. Its median is 5.8% lower, and the mean of its two quiet runs 5.7% lower.

| Commit | Run 1 | Run 2 | Run 3 | Median |
|---|---|---|---|---|
| d28f5e9 | 13,289 (17.5%) | 21,038 (0.1%) | 20,719 (0.1%) | 20,719 |
| 09e65ab1 | 19,866 (0.1%) | 19,511 (0.3%) | 17,789 (2.9%) | 19,511 |

A fourth trial, with the same clients, had steal in every run. Its medians differ by 0.9%, which shows no cost but does not refute the third.

| Commit | Run 1 | Run 2 | Run 3 | Median |
|---|---|---|---|---|
| d28f5e9 | 17,847 (1.7%) | 17,658 (5.5%) | 18,129 (6.3%) | 17,847 |
| d26067fc | 14,397 (14.0%) | 18,004 (3.6%) | 18,953 (1.0%) | 18,004 |

A fifth trial shows nothing about the fixes: both commits' rates follow the steal.

| Commit | Run 1 | Run 2 | Run 3 | Median |
|---|---|---|---|---|
| d28f5e9 | 14,782 (14.5%) | 15,697 (12.1%) | 9,404 (34.8%) | 14,782 |
| 77eda78c | 16,869 (5.4%) | 18,523 (2.1%) | 10,250 (29.1%) | 16,869 |

A sixth trial includes the wait of a write for its lock's previous holder. The two pairs with equal steal, runs 3 and 4, are 5.8% and 4.9% lower, as in the third trial.

| Commit | Run 1 | Run 2 | Run 3 | Run 4 | Median |
|---|---|---|---|---|---|
| d28f5e9 | 15,481 (10.0%) | 15,052 (15.8%) | 11,374 (28.6%) | 13,098 (22.0%) | 14,075 |
| 01c1cbf8 | 16,262 (7.3%) | 11,487 (26.9%) | 10,717 (29.4%) | 12,450 (22.2%) | 11,969 |

## Failover

`DRIVER=jdbc benchmarks/connections.sh 6800 10000 7 kill` ran alternately on the same kind of machine. The ranges overlap, so no cost is shown.

| Commit | Write outage, ms | Longest delay of a client, ms | Longest wait on a node, ms |
|---|---|---|---|
| d28f5e9 | 53; 52; 68 | 7,877; 6,234; 6,394 | Not reported |
| acb10997 | 114; 55; 82 | 6,971; 8,012; 5,988 | 2,520; 4,008; 3,084 |
