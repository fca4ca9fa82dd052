# Benchmark method

- Area: Benchmarks
- Decision: One Poisson schedule for all clients, and three checks of the stored data

## Problem

pgbench gives the headline figure, because nobody need trust our client for it. It cannot measure a
failover: a client whose connection breaks aborts, and nothing checks whether its last COMMIT happened.
`quorate bench` runs the same statements over stock pgjdbc, and survives.

## Decisions

**One schedule for all clients.** A closed loop hides an outage: a 1 s stall delays only as many
transactions as there are clients. So arrivals are Poisson, and latency starts at the scheduled time.
With a schedule for each client, an arrival would queue behind its own client's previous transaction
while other clients sat idle, which adds latency that is not the server's. With one shared schedule, a
free client takes the next arrival. 34,000 mostly idle connections then need no mode of their own: they
take turns.

**The ID shares BEGIN's round trip.** Resolving a commit needs its ID beforehand. pgjdbc sends BEGIN
together with the first statement, so making that statement `pg_current_xact_id()` keeps the number of
round trips equal to pgbench's, and leaves the ledger's statements unchanged.

**Three checks, because each misses something.** Equal counts of acknowledged and stored transactions
would pass if one were lost and another applied twice. Looking up each acknowledged transaction misses
one that committed after its client was told 40001. Neither sees a partial transaction; the invariants do.
Lookups compare multisets, so one stored event cannot satisfy two acknowledged moves.

**A purge is a reversal.** Deleting old shipments alone breaks two invariants, which tie balances and
stock to the rows. Keeping purged totals in another table would need a changed check.sql. Instead a purge
undoes its dispatch's stock and balance updates, in the same lock order. It costs as much as a dispatch,
and counts as a write. Events of moves are not purged, so that table still grows.

**Outage and wait are separate figures.** The outage is the longest gap between write acknowledgments
over all clients, so it ends as soon as any client commits. The longest wait covers the unluckiest client,
typically one on the failed node.

**A batch can look like an outage.** On one PostgreSQL 15 server with 20,000 shipments and 4 clients, the
longest gap was about 80 ms with batches and 1-6 ms without. A batch locks a quarter of so small a table,
and soon every client waits on one of its rows. Measure failover with a million shipments.

**The first try, on that server** (4 clients, one 2 s run each, so only a check that the modes work):

| Mode | Writes a second | p50 |
|---|---|---|
| Prepared | 2,351 | 1.45 ms |
| Pipelined (two or three round trips) | 5,857 | 0.58 ms |
| Single hot row | 2,527 | 1.41 ms |

## The demo on two cores

Five cold JVMs and the client on two cores (`taskset`, on a busy shared machine, one run each) pass the
demo, slowly: 30 writes a second, a 564 ms outage, 91 s in all. We guessed that five optimizing compilers
were the cause. They were about a third of the CPU time in one sample, and `-XX:TieredStopAtLevel=1` gave
62 writes a second and 81 s. That is too little to run the demo and the tests on another compiler than
production's, so the launcher's options are the same everywhere. On 32 cores a cold cluster also needed about
10 s to reach its steady rate, so give a benchmark at least that much warm-up.
