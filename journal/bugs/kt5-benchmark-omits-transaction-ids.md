# The benchmark of 34,000 connections asks for no transaction IDs

Status: open

**Found by** an independent reviewer (a model), as KT5.

**Symptom.** Its clients do less than the documented retry loops, so it may understate a failover's delays.

**Cause.** An ID costs a hop and forbids a replay. The IDs were turned off after delays had exceeded 3 s.

**Fix.** None. `BENCH_OPTIONS=--transaction-ids` turns them on, but is not the default.

**Cost.** None.

**Test.** None, since this is a gap in a benchmark.

**Review.** An independent reviewer (a model) compared the benchmarks with d28f5e9. Both are stricter: `connections.sh` uses pgjdbc by default, and `replicas.sh commit` also
times a new connection to each survivor.
