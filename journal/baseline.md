# The baseline

- Area: Benchmarks
- Decision: The first whole system is the reference
- Measured: 10,396-12,545 writes a second, against PostgreSQL's 12,420-13,641

The tag `baseline` is commit 7c5c2f101d8f59bb0df9044aa069a5527b82b2dd, the first on which the demo and the
ledger were both seen to pass. Later versions are measured against it.

Five nodes and pgbench on one 32-core virtual machine, a million shipments, closed loop, 15 s runs.

| System | Clients | Writes a second | p99 | CPU steal | Outage after SIGKILL |
|---|---|---|---|---|---|
| Baseline | 128 | 10,396 | 20.9 ms | 13.7% | 390 ms (the demo, 64 clients) |
| Baseline | 256 | 12,545 | 36.1 ms | 12.7% | |
| PostgreSQL 18, 3-of-5 quorum | 64 | 12,420 | 9.3 ms | 0.6% | 20-27 s (version 15 under Patroni 3.0.2, measured earlier) |
| PostgreSQL 18, 3-of-5 quorum | 96 | 13,641 | 15.2 ms | 1.1% | |

The baseline ran first on a fresh machine and suffered more steal, so it is understated. Even so, the first
whole system was no faster than its peer. [throughput.md](throughput.md) follows it from here.
