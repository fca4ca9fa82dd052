# An independent test of the memory budget

- Area: Sessions and clients
- Decision: An independent, seeded mix of memory-hungry loads runs beside the ledger
- Measured: Three defects fixed, and the elections that pacing then removed

## Problem

The budget was built against a list of inputs that had harmed a node. A model that had not read its code wrote 23 kinds of load from the
requirement and the table of limits, to try other inputs of the same kinds, several at a time and beside the ledger.

## Method

- Three loads run at once, half of them on the coordinator, so that they meet. Each has up to 2,000 clients and checks its results.
- Each node is told its share of the cores, 5 of 32. In the first run each assumed 32, and so ran 32 long statements at once.
- The peak resident size comes from `VmHWM`. No control groups were used, so the effect of reclaiming the page cache is untested.

## Runs

All have seed 1 and `--memory 2g`, on 32 shared cores, and all failed. None gave a wrong result or lost an acknowledged transaction.

| Run | Load average | Exits | Elections | Full collections | Longest short write, s | Peak resident MiB |
|---|---|---|---|---|---|---|
| 150 s, before any fix | 105 to 234 | 0 | 12 | not counted | 9.9 | 1,923 |
| 600 s, with the second fix below | 22 to 124 | 1 | 6 | 107 | 7.0 | 2,264 |
| 310 s, stopped early, with the first two | 13 to 40 | 0 | 2 | 39 | 3.7 | 2,626 |
| 600 s, with all three | 9 to 71 | 0 | 4 | 119 | 3.6 | 2,393 |

In the last run, the ledger found 20,418 more transactions than it had committed. The stopped run's `quorate bench` had been left running, on the same
ports, with about 255 s to go at 80 writes a second, which explains that number. It now ends with the test. The ledger's other checks passed.
The count was exact in every later run of ten minutes.

## Fixed

| Symptom | Cause | Fix |
|---|---|---|
| A `COPY` into its own table got 40001 | Large commits had pruned its history, after which any DDL counted as a change of its table. Two paths did so; the first fix changed nothing | The term remembers each table's last alteration, and catching up does not rerun the statement |
| A client that was sending a refused message got 08006, an unknown outcome | Closing with unread input resets the connection | Input is discarded for up to 10 s |
| A deposed coordinator held about 980 MiB for 20 s, and exited | An ended term stays reachable, with its unpruned commits outside the budget. That this was the whole cause is inferred; there was no heap dump | The term prunes everything with its last transaction. After one large `UPDATE` and a deposition, the live heap fell from 248 MB to 24 |

## Not fixed at first

[Pacing](overload-pacing.md) has what became of each.

**Full collections.** Starvation was the first guess. But at a load average of 13 to 40, both elections fell within a full collection on the
coordinator, of 533 and 830 ms. Many transactions fill the budget, are shed, and are replaced, so G1 promotes 300 MB a second or more, and a
marking cycle takes over a second. All four of the last run did too, or within a series of them. The live heap afterwards is typically 400 to 600 MiB, but reached 830, so the budget also misses something. The wait at 80% does not
apply to short statements or small writers, and leaves only 200 MiB. Options were tried once each, on one node for 50 s, at a load average of 30 to 63:

| Options | Loads finished | Full collections | Longest short write, s |
|---|---|---|---|
| The launcher's | 18 | 20 | 2.0 |
| Three marking threads, and larger mixed collections | 23 | 17 | 1.9 |
| `MaxGCPauseMillis=50` | 27 | 20 | 1.0 |
| ZGC | 9 | 0, but 4,424 allocation stalls | 11.6 |

Untried: charging freed bytes to the budget until the next marking cycle ends, and a smaller budget.

**Resident memory** passes `--memory` for about a second, on the coordinator most. Its source is unknown.

**40001 from lost history.** A writer that has read rows cannot be validated once a sixteenth of the heap has been committed beside it. A `COPY` into an empty table
that becomes a bulk load midway also gets 40001 after any unrelated DDL, since it then changes the catalog and cannot be rerun.

**Noise.** At a load average of 120, a runnable event loop got 25 to 45 ms of CPU in 480 ms. The first run's elections after its first
came with no pause over 211 ms, and did not recur at that rate.

## The short form

Three nodes of 1 GiB took 56 s on two cores. With 512 MiB and no optimizing compiler they take 35 s. Short writes still waited up to 2.1 s
there, with three nodes and the clients on two cores, so `MixIT` allows 5 s. It checks outcomes, exits, elections and resident size, and not the one second.

## With spilled transactions

Runs of ten minutes, on whichever cores of a shared host were idle at their start. None had an exit or a wrong result. The run on 17 cores had one election,
after 500 ms of silence from its coordinator. It kept no log of collections, so the cause is unknown.

| Seed | Cores | Load average | Longest short write, s | Longest ledger write, s | Late refusals | Peak resident MiB |
|---|---|---|---|---|---|---|
| 1 | 12 | 16 to 89 | 1.7 | 2.5 | 1 | 1,896 |
| 1 | 15 | 33 to 84 | 1.8 | 1.9 | 0 | 1,912 |
| 1 | 17 | 17 to 74 | 1.7 | 2.0 | 0 | 1,903 |
| 2 | 27 | 13 to 40 | 0.44 | 0.60 | 3 | 1,876 |
| 3 | 19 | 23 to 43 | under 1 | 0.77 | 0 | 1,864 |

Seed 1 fails where `OPEN_TRANSACTIONS` first starts. In a profile of that load alone, the coordinator's two event loops spent half of the stall
planning hundreds of different `INSERT` statements, with a cold compiler, and a quarter or less on rows. `TransactionPacer` queues the short writes
behind them. Ordering that queue by a session's earlier cost is untried. The late refusals of seed 2 came beside `LOCKS`, while all three loads took about 30 s;
that the heap's pacing held them is a guess.

With [turns for long statements](overload-pacing.md#turns), seed 1 passed 200 s alone on 16 cores, with a longest short write of 0.82 s and a longest batch of 0.57 s. The three seeds side by side on
those cores, at a load average of 86, failed with 1,265, 161 and 662 violations, nearly all in the first three minutes. Their peak resident size was 1,850 MiB.
No node exited or gave a wrong result there. The first minutes had elections and shed sessions, and the ledger fell up to 62 s behind its schedule. Later, a few short writes took up to 3.3 s.
Seed 2 alone passed 170 s, with a longest write of 0.59 s. In other runs, 53200 came after up to 36 s, and with one core for each node a collection pause of 0.5 to 0.7 s caused an election.
With rows of 30 to 60 MB, a node of `2g` has reached 1,944 MiB, and once 2,075 MiB when 64 sessions scanned such rows right after their load.
