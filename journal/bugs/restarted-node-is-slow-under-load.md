# A restarted node is slow under its full share of the load

Status: open

**Found by** the developers (models), on five machines of 8 cores under 34,000 connections.

**Symptom.** A restarted follower that got 8,000 sessions was slow for 40 s. It had 5% of its CPU idle, requests waited 2 s, and some got 53000.

**Cause.** Its code is cold, and it accepts sessions as fast as a warm node. [The warm-up](../takeover-warm-up.md) took 14.6 s instead of 4 to 7 beside the arriving sessions, and the optimizing compiler used 1.0 to 1.6 cores for 25 s more.

**Fix.** None. One node on two cores of a host at a load average of 37 to 56 was loaded in a closed loop from the moment that it was ready. The variants took turns:

| Variant | Transactions a second in the first 15 s | In the next 15 s |
|---|---|---|
| Default | 714, 1,246, 614 | 2,679, 2,105, 1,895 |
| The short warm-up | 1,965, 1,086, 925 | 3,401, 1,566, 1,602 |
| `Tier3DelayOn=1`, which profiles less while the compiler is behind | 1,132, 603, 531 | 2,658, 1,389, 1,492 |

The short warm-up was faster at first in two rounds of three, and slower afterwards in two. It would also leave a takeover cold, so it was not adopted.
Untried: limiting a cold node's new sessions while other nodes have room, and an ahead-of-time cache with the profiles of the node's previous run.

**Cost.** None.

**Test.** None. It needs `benchmarks/machines.sh`, with clients that move to a node within 20 s of its restart.
