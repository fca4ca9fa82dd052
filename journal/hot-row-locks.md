# A hot row's lock, when commits hold it for microseconds

- Area: Transactions
- Decision: A commit spins briefly for a lock, and a release wakes two commits
- Measured: One row: from 2,950 writes a second to 16,400

## Problem

With [local execution](local-execution.md), a commit holds a row for about 15 µs. One row should then carry over 50,000 transactions a
second. It carried 2,950, on five 8-core machines with 3,000 clients whose every write transaction updated that row.

The lock was granted to the first waiter, whose event loop then had to wake and reach its task: about 330 µs, during which
the lock was held and unused. Every newcomer queued behind it, so the convoy never ended.

## Options

All figures are single runs in that setting, in writes a second.

| Step | Result |
|---|---|
| Grant in queue order | 2,950 |
| A commit spins up to 50 µs for a holder that is itself committing. A release wakes all waiting commits without a grant | 2,500, and 380 in a second run |
| The same, without a search of the queue by each woken commit, and with fewer forwarded transactions | 11,700 |
| No pending version is searched under the lock, which was 8% of a replay's CPU | 3,400 at a p99 of 7 s: the next step's defect, which the run before had escaped |
| A release wakes two | 11,500 and 13,300 |
| And transactions return to local execution after a conflict | 16,400, near the limit of the network |

- **The first attempt looked like no gain, because the test measured something else.** A few hundred forwarded transactions each held the row for a
  round trip, and nothing else mattered. They came from the cold start and from a short replica lag.
- **Waking all waiters failed beside forwarded transactions.** Each one that took the lock sent 3,000 woken commits back through the queue and
  the deadlock check, and its own COMMIT waited behind them. Waking two at each release drains a backlog at a doubling rate, and wastes at
  most one wake-up for each commit.
- The releasing thread could run the next commit itself, but sessions are confined to their event loops. Not built.
- Granting in order whenever a forwarded transaction is queued would be fairer, but a second one that arrives during the slow drain makes the convoy permanent. Not built.

## Rules that keep it safe

- A commit that has waited 32 times is granted the lock in order, so none starves.
- A queue can now wait for a free lock. The woken commit serves it when it releases the lock or ends, and before it waits for any other
  lock, since no deadlock check would see that wait.
