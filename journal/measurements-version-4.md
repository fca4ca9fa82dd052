# The measurements of version 4

- Area: Benchmarks
- Decision: The runs behind docs/performance.md that the page itself omits
- Measured: The CPU for a transaction of six other workloads is within the noise of c8213dc3's

## Other workloads against c8213dc3

The tag `baseline` cannot run them, since it has no `DROP TABLE`. Commit 78017990 and c8213dc3 each ran three nodes on the same four cores of a busy host, with 32 clients on one follower, and took turns in windows of 5 s.
Each cell has the nodes' CPU for a transaction, in µs, without the compiler.

| Workload | c8213dc3 | 78017990 |
|---|---|---|
| TPC-B | 926, 762, 792, 760 | 910, 1,042, 692, 719 |
| Point reads | 84, 74, 76, 73 | 61, 63, 79, 59 |
| sysbench | 3,146, 3,498, 3,650, 3,313 | 3,457, 4,296, 3,993, 3,429 |
| sysbench, on new clusters | 4,075, 4,138, 4,408, 4,110, 3,476, 3,793, 5,528, 3,653 | 3,590, 3,712, 4,820, 3,769, 4,240, 4,583, 4,125, 3,653 |
| Order entry | 3,184, 2,399, 3,250, 2,104 | 2,382, 2,193, 2,291, 2,725 |
| Queue | 484, 524, 744, 467 | 500, 556, 595, 523 |
| Priority queue | 848, 759, 804, 682 | 851, 786, 782, 838 |

This noise would hide a loss of 10%. The first sysbench row looked like one, but the repetition did not show it, and the two builds' profiles had the same shape.

## The join of five tables

It took 12 to 18 s in the query suite, against 1 s at c58b583. On new loads, 223849ca took 1.4 to 1.9 s and c8213dc3 23 to 54 s, so it is not a regression of version 4.
c8213dc3's plan started at the 200 categories and followed two secondary indexes, expecting ten rows from each lookup. They return 100 and 150, so it read 3 million items instead of 100,000.
Its estimated cost was 797,000, against 903,000 for the other build's scan of the orders. An estimate from the number of distinct keys would separate the two; it is not built.
