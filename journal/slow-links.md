# Election waits follow the measured round trip

- Area: Replication and failover
- Decision: Every node pings every member, adds the round trip to a majority to its election waits, and subtracts it from its stall timeouts
- Measured: At a round trip of 150 ms, 15 of 15 failovers took one term and 1.6 to 2.0 s; before, 22 of 40 took over 3 s

## Problem

[Candidates defer to the best log](elections.md) for 100 to 200 ms, and give up on an election after 150 to 300. At a round trip of
150 ms, both had expired when the first reply arrived. Votes split for up to 17 terms.

## Options

| Option | Why not, or why |
|---|---|
| Longer fixed waits | Every local failover with a second silent node would pay for them |
| Time the heartbeats | Only the coordinator would know, and the election is between the followers |
| Time the pre-vote | Its requests are repeated and carry no ID, and a voter needs the value before it has asked anything |
| Pings between all members | Chosen. Four a second for each pair, and they also show a slow node |

A ping carries no term, so a node that is cut off from the coordinator still disturbs nothing. The replies that end a pause give one
sample, and the median of seven ignores it. The largest round trip would let one slow follower lengthen every failover, so the waits
use the third of four.

## Steps

`scripts/simulate 0 N slow-links` fails a seed on an outage of 3 s with two faulty nodes. The changes were not measured one by one.

| Step | Failed seeds |
|---|---|
| Add round trips to each wait, counted from the start of the pre-vote | 9 of 2,000 |
| The next four changes, and two corrections of the new mode | 2 of 3,000 |
| A split vote makes no candidate a suspect | 0 of 6,000 |

- With three live nodes, a quorum appears only when the last one's timer ends. Every deference had expired by then, so it now also counts from the quorum.
- A node near the coordinator notices its failure first, and got a refusal from a better node. That node's own request now ranks it.
- An urgent takeover counted every round trip as a stall.
- A stall of 2.2 s leaves no time for two distant elections. The timeout now falls by seven round trips, to 1.1 s, so distant clusters replace a stalled coordinator sooner.
- After a split, each voter suspected its own candidate, so the nodes ranked each other differently and split again.

The pings changed the random draws of a scripted test, which exposed an older race: if a successor's vote request overtook the
resignation, a coordinator that had handed over became a suspect. The late resignation now clears that.

The mode first kept the other modes' window of 3 KB, which is about one round trip of its workload. It also admitted a third and
fourth faulty node into one outage. Three successive coordinators cost 1.1 s each at 150 ms, which no choice of waits fits into 3 s.

Those seeds were used for tuning. Of 20,000 fresh ones, 10 exceeded 3 s.

## Split votes

Nine of those ten had split votes, up to four in a row. Deference separates the candidates only if they rank each other alike, and a faulty node that some of them
hear shifts their waits by exactly one step. With three healthy nodes every split costs a term, or about 600 ms. No choice of waits prevents that, so a split is now resolved within its term.

| Option | Why not, or why |
|---|---|
| The loser of a split defers in the next term | The first split still costs a term, and one seed had only that |
| The worse candidate moves only its own vote | If the third node voted for it, nobody wins. Below cluster version 4 this is what happens |
| It also releases its voters, with one message | Chosen. A vote is counted only by its candidate, in memory, so a candidate that has discarded its election makes those votes void |
| That message also relays the rival's request, to save 50 ms | Unsafe: the rival may have restarted with a shorter log, and the vote would be addressed to its new incarnation |

| Step | Failed seeds |
|---|---|
| Before | 10 of 20,000, and 9 of the first 12,000 |
| Withdrawal, from cluster version 4 | 3 of those 12,000 |
| Withdrawal at any version, and the next two changes | 0 of 20,000 |

- A coordinator that had resigned with the best log was the only node that could win, since two voters were unproven. The others refused it for 550 ms, and it then deferred to them for 675 ms. Unproven voters no longer count as a rival's possible supporters.
- Of 20,000 fresh seeds, two failed. In one, each voter refused two failed coordinators, because the other one could have won; only a node that has not failed now counts. The other is open: a voter that lacked 110 events
  gained about ten in each round trip, probably because each reordered message of 200 bytes rewinds its stream, and an unproven voter further ahead hid that progress from the watchdog.
- After that change, one of 20,000 fresh seeds failed: two faulty nodes stood in turn three times, each with the best log.
- The rule that a split makes no candidate a suspect compared with the term after the split, so it failed whenever a vote request ended the wait.

## Packet loss

At 5% loss, the log stalled for over a second, and the coordinator resigned. The presumed cause is TCP's minimum retransmission
timeout of 200 ms, which doubles at each further loss. Longer stall timeouts would break the three seconds, so peer sockets set `TCP_RTO_MIN_US` to 50 ms.
One run of 45 s at 400 writes a second then had no election, and a longest write of 1.1 s. It was not repeated without the option.

## The tail

After the above, about one seed in 20,000 of `slow-links` and of `zones` still exceeded 3 s. To see more of that tail, the search ran only the even seeds
with 150 ms and frequent faults, among 30,000 of each mode from 300,000,000, and listed each outage over 2.5 s. Every change alters the random draws, so
the counts are too small to give each change a gain; each was made for a trace.

| Trace | Change |
|---|---|
| A voter gained only the events up to the next lost or reordered message in each round trip | `ReorderBuffer` keeps the appends behind a gap |
| After a failed handover, no coordinator had "failed", so the timeouts were not halved | A failed candidate also makes a failover urgent |
| A restarted candidate's term turned the pre-voting nodes into followers for 300 to 450 ms | A node that learns the term from a stale notice goes on pre-voting |
| Two candidates that did not hear each other split five terms | Their voters suspect the worse one |
| Two candidates that suspected each other split three terms | Suspicion no longer prevents a withdrawal |
| An operator asked for three switchovers, each within 70 ms of a takeover | Over slow links, a new coordinator refuses one until it has served a write |

| Build | Over 3 s, of both modes | Over 2.5 s |
|---|---|---|
| Before | 2 | 40 |
| The first three changes (`slow-links` only) | 3 | 17 |
| All | 1 | 27 |

The first rule for mutual suspicion withdrew only if the rival's vote was needed. 20,000 fresh seeds of `zones` from 407,000,000 then failed once: a node that had
been paused suspected a healthy rival, with a faulty sixth voter still answering. A candidate has had a majority's pre-votes, so one node's suspicion now counts for nothing there.

The longest outages that remain are a stall and two takeovers, each of five round trips, at 2.7 to 2.8 s. One lost message in such a chain can pass 3 s.
With the final build, 20,000 fresh seeds from 508,000,000 passed in each of the seven modes at the first attempt, with at most 2,897 ms in `slow-links` and 2,739 in `zones`.
