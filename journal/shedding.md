# Shedding a slow node's sessions

- Area: Replication and failover
- Decision: A saturated node is not slow. A slow one sheds only while its symptom lasts, at a rate that its peers' login queues throttle, and its remaining sessions take no locks
- Measured: A follower whose clients filled its link kept 260 of 750 sessions instead of 4, in one run each; no gain in the longest wait was shown on one host

## Problem

[At full size](full-size.md), a successor with 10,400 sessions found itself slow, resigned and ended them all, which cost 16 s and 34,000 logins. Later runs on those machines had three more
such cases, on followers that lost 50 to 69% of their CPU to steal for a few seconds. Each ended 8,500 to 11,000 sessions within 2 s, when the steal was nearly over, and clients waited 14 to 24 s.

1. Load excused long round trips only if the protocol thread also stalled. On a saturated machine the packets queue while that thread runs on time.
2. Every session that began a transaction was ended at once. So the five seconds over which [the design](slow-nodes.md) spread the logins applied only to idle ones.
3. The verdict lasts at least 5 s, and the shedding went on for all of it.

## Saturated or slow

| Process | Share of its cores |
|---|---|
| A follower at the normal load, on separate machines | 33-41%, and up to 44% with three followers |
| A successor with its 8,459 sessions | 53% |
| A follower in a storm of logins | 56-65% |
| A follower under 50 to 69% steal, when it was found slow | 22%, 30%, 42% |
| The fault suite's nodes with delayed links; throttled | 11-24%; 2-7% |

Round trips now do not count from 50%, and stalls not from 30%. The second limit follows two loads on shared cores that ended with 57P01, one of them at "100% stalled, 38% CPU". A process that is
stopped for 80% of the time cannot get that share. Whether those 38% were CPU time or collection pauses was not logged, and the load failed only now and then, so that gain is not established.
The share lags by up to 500 ms, so it does not excuse the first two stalls; at first it did, which delayed the verdict on a loaded node by as many samples.

**Wrong guess.** The first version used the existing measure of busy time. That includes the protocol thread and collection pauses, and divides by `-XX:ActiveProcessorCount`, which the fault suite sets to 4 on
any host. A node with two busy cores of 32 would have passed as saturated, and its delayed links would never have been found. The share of the real cores is therefore a second input.

| Rejected on paper | Why |
|---|---|
| The host's idle time, or the event loops' utilization | On a shared host that is short of CPU, no node would ever be slow |
| CPU use against the peers' | A slow coordinator normally uses less than its followers, and a saturated one may not use more |

The margin between 44% and 53% is thin, and steal lowers the share. So a wrong verdict must also be cheap.

## Shedding

| Rule | Reason |
|---|---|
| It stops after two samples without the symptom, although logins are still refused | If the node's own load was the cause, or the steal has passed, the rest of the sessions can stay. A saturated coordinator loses that load by handing over |
| Only transactions that are open on the coordinator end at once | They are the ones that delay other nodes |
| Any other session waits before its first lock, for up to 1.7 s | That is what allows a limit on the rate. Ending it instead would tie the logins to the rate of transactions. Those that wait are ended first, and [at the latest after that time](bugs/slow-node-refuses-instead-of-shedding.md) |
| 250 sessions a second for each core, or more if the five seconds need it | At 4 ms a login, a third of three equal peers |
| An eighth of that while a peer has 25 pending logins for each core | Established sessions come before logins, so logins queue exactly when a peer has no capacity left. A peer's CPU share was rejected as the signal: it stays above any limit once the peer has taken its part |

The peer's notice is a new message, from cluster version 5. The steps count elapsed time, since a process that runs a tenth of the time would otherwise shed at a third of the rate, and refuse those that wait.

## Results

Five nodes and 3,060 clients shared five cores, at 370 writes a second and a load average of 64 to 90 on the host. One follower had 750 sessions and a network namespace of its own. One run each, and all transactions were stored.

| Fault | Build | Sessions left | Logins | Longest delay of a healthy node's client, s |
|---|---|---|---|---|
| A token bucket limits its link to 90% of its traffic | Before | 4 | 750 | 1.9 |
| | After | 260 | 490 | 2.3 |
| It runs a tenth of the time for 3 s | Before | 0 | 750 | 1.8 |
| | After | 0 | 750 | 2.8 |

**These runs show no gain in delay, and both are worse.** The shared cores were saturated by the logins in every run. In the last one the node was found 0.8 s later, and its clients had all left by their own
timeout of 1 s, so nothing was shed. A run with pgjdbc and a limit of 80% still had a storm of 3,200 logins. The effect of the throttle and of the 50% is shown only by `SlowNodeTest` and `SessionShedderTest`.

`scripts/fault-test --cores 2` passed the four faults of slow nodes before and after, with longest waits of 2.5 and 2.3 s. At `--cores 4` the five cores carried only a third of the load, so both seeds failed.
One also had waits of 3.2 and 3.1 s, in rounds whose nodes were found after about 4.7 and 2.9 s. That is the known issue of an overloaded cluster, whose peers are not four times better.

Over five more throttles of a follower, its wrapper clients waited a median of 0.95 s and at most 2.2, against 0.53 and 1.6 before; the other nodes' clients at most 0.7 s, against 1.2.

On separate machines, no node was found slow at 1.3 and at 4 times the capacity. A follower that ran a tenth of the time for 5 s was found after 2.2 s. Its clients left by their own timeouts, with one login each and
waits of 5.7 s, and the other nodes' clients waited 1.6 s. A run of 20 s was confounded by a second follower under steal, and had 9.1 and 11 s.

## Elections under saturation

The coordinator's [disk probe](bugs/large-commit-hides-hung-disk.md) had never run under load. Five nodes on five cores were offered three times what they committed, for 90 s, beside five batches a second, a load
of 400,000 rows, an index build and an update of all of them. There was no election, and no node was found slow. A patched build timed 136 probes: the median took 2 ms and the longest 106, where 250 ms matter just after a
failover and 1,500 otherwise. The probe syncs a clean file, so it waits for no data but the device's own queue. Nothing was changed. A saturated disk was not tried.

## What stands in the way

- A node with really slow links is not found while it uses half of its cores.
- Followers under about 50% steal for up to 40 s were not found slow, and lost half of their clients to timeouts.
- Clients with a timeout of 1 s leave a badly stalled node by themselves, at a rate that no server controls.
