# A switchover measures before it drains

- Area: Replication and failover
- Decision: Wait, delaying no one, until the open transactions have ended; that time sets the timeout of the next attempt
- Measured: On a saturated host, `quorate switchover` took 1.1 to 1.5 s instead of 2.5 to 8.2, and the longest delay fell from 1.0-7.2 s to 0.7-1.1

## Problem

[At full size](full-size.md), the switchover back failed on 692 open transactions, so a successor kept both the role and 10,400 sessions. It had six attempts of at most 100 ms, and the
slowest 1% of the writes took 400 ms. The operator's command had longer ones, but only after seven hopeless ones, each of which added a backlog to the next.

## Options

| Option | Verdict |
|---|---|
| Hand over at once, and replay the open transactions | Rejected on paper. A replay gets 40001 if another transaction has held one of its locks meanwhile, and some transactions cannot be replayed |
| Send the lock table to the successor | Not built: a new peer format, which still would not cover those |
| Give the automatic switchover the longer attempts | Not built. It keeps the hopeless ones |
| Extend an attempt while transactions keep ending | Not built. Beside one that stays open, every attempt would run to its limit |
| **Measure, and then attempt** | Chosen. A transaction that stays open now delays no other at all |

An attempt lasts twice the shorter of the last two measurements. One long measurement is usually a batch job, and the moment of its end suits a short attempt, so the first has 40 ms.
The limit is 2 s, or 1 s for the switchover back, and a failed attempt is followed by a pause of twice its length.

**Wrong guess.** The first version gave up when two measurements exceeded the limit. In an overload, transactions end much sooner once new ones are held: at twice the capacity, that version
completed one switchover of three, and the old code two, in 10 and 12 s. It now makes the one attempt at the limit. That run was not repeated.

## Results

Five nodes and the clients shared five cores, at a load average of 53 to 67 on the host, with only the first compiler. 800 pgjdbc clients ran 240 writes and a batch a second, at a median of 150 to 200 ms.
Another 150 transactions a second held a row for 100 ms on average. There was one cluster for each build. No transaction failed, and all were stored.

| | Before | After |
|---|---|---|
| `quorate switchover`, s | 8.2, 2.5, 2.5 | 1.2, 1.1, 1.5 |
| Longest delay of a client, s | 7.2, 1.0, 1.2 | 0.7, 1.1, 1.1 |
| The same with no switchover | 0.6 | 0.5 |
| The switchover back | Not attempted within 26 s | 1.5 s, with a longest delay of 1.6 s |

The last row showed a second weakness. The rule needed 40 consecutive samples in which the peer's latest round trip was within 10 ms of the coordinator's, so one long round trip
restarted the ten seconds. That is the presumed cause; the samples were not logged. Such a sample now only takes one from the count. The run after the change preceded this correction, and
the simulator shows it: `AvoidingSessionsTest.occasionalLongRoundTripDoesNotPreventTheSwitchover`.

On separate machines at 12,000 writes a second, `quorate switchover` to a node with 8,500 sessions and back had longest waits of 0.5 and 0.9 s, and no logins. The switchover back took 0.5 s.
The old code had completed that one too in three later runs, in 1.1 s, so its failure needs a node as saturated as in the first.

The attempts have since got [a common deadline](bugs/switchover-holds-writes-in-vain.md), and the attempt at the limit follows long measurements only if many transactions were slow.

## What stands in the way

Transactions of over 2 s that always overlap, and session-level advisory locks, still make a switchover give up. It could then only fail them, or delay all others for longer.
