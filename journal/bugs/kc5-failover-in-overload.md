# An overloaded node's queue timed out many times too late

Status: fixed

**Found by** the developers (models) as KC5, and reproduced by another with `benchmarks/connections.sh 2000 6000 7 kill` on six cores.

**Symptom.** With 34,000 connections and 9 to 36% steal, one of six trials was overloaded before the kill and never recovered. In the
reproduction, at about four times the capacity, nodes held requests for 23 and 27 s. The cluster did recover in both runs once the load fell:
five seconds later it served a light load with no error. Whether the first trial would have is not known.

**Cause.** `TransactionPacer` took an iteration of over 200 ms for a pause of the process, and counted only 200 ms of it. A starved loop's
iterations all take longer, so its clock ran slow exactly when it had to refuse. Of 1,202 sampled requests that had been on the coordinator
for 2.8 s, 1,086 were in that queue. Lock waits, the first guess, were 42.

**Fix.** The pacer counts real time, and refuses a transaction whose deadline would pass well before the next iteration. In one further run, none
of 42 such samples was in that queue, and the longest request took 13 s. The rest is [open](ke2-failover-with-34000-connections.md).
That run's client gave up on 82 uncertain commits after 30 s of retries, so its stored rows were not counted.

**Cost.** A saturated node that is paused refuses the transactions in its queue afterwards. The test of the old rule,
`pauseOfTheProcessRefusesNothing`, was removed.

**Test.** `TransactionPacerTest.slowIterationsDoNotExtendTheTimeout`.
