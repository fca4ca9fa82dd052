# A window's probe misreads a rising load, and varying latency

Status: open

**Found by** a developer (a model), in the simulation of [the window](../transaction-window.md). Neither case was shown on real processes.

**Symptom.** Of eight loops that become busy 100 ms apart, the late ones keep several times their share of open blocks for 15 s or more.
And a loop with 1,500 blocks a second and no bottleneck refuses some, in some seeds, if their latency varies widely, and is not an idle client's.

**Cause.** A probe compares the durations of two rounds. In the first case the others' load rose as the loop halved its own: 292 ms became 318, which is within the 20% that voids a probe, so the loop took all of it for
latency, instead of 28 ms. In the second, presumably, rounds of as few as 32 samples differ by chance as much as a queue would make them.

**Failed attempts.** Each ran with 12 seeds and phases of the wall clock. The varying latency is log-normal with a sigma of 0.6 and a median of 300 ms, for 30,000 blocks.

| Rule | Unfair runs of 48, with loops 100 or 300 ms apart | Mean refusals with varying latency | Commits of 10,000 with 400 ms before a full bottleneck |
|---|---|---|---|
| Unchanged | 14 | 322 | 7,610 |
| A rise of 5% voids a probe | 11 | Not run | Not run |
| A rise of 10% before the halving voids a result of no queue | 3 | 1,136 | 7,483 |
| Both | 0 | 7,969 | 7,252 |
| A queue restores the latency from before the unconfirmed probes | 0 | 906 | 6,623 |
| The same, unless their rounds were within 5% | 1 | 807 | 7,514 |

Every rule that made the loops fair at least doubled the refusals of a cluster that is not overloaded, which is the worse bug. None was adopted.

**What another attempt needs.** One limit for all loops of a node would remove their differences and multiply the samples. It needs a run at full size.

**Test.** `TransactionWindowTest.loopsThatBecomeBusyInTurnShareABottleneck` and `varyingLatencyWithoutAQueueIsNotRefused` are expected to fail.
