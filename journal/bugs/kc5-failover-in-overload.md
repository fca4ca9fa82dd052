# An overloaded node's queue timed out many times too late

Status: fixed

**Found by** the developers (models) as KC5, and reproduced by another with `benchmarks/connections.sh 2000 6000 7 kill` on six cores.

**Symptom.** With 34,000 connections and 9 to 36% steal, one of six trials was overloaded before the kill and never recovered. In the
reproduction, at about four times the capacity, nodes held requests for 23 and 27 s. Every reproduction recovered once the load fell.
Whether the first trial would have is not known.

**Cause.** `TransactionPacer` took an iteration of over 200 ms for a pause of the process, and counted only 200 ms of it. A starved loop's
iterations all take longer, so its clock ran slow exactly when it had to refuse. Of 1,202 sampled requests that had been on the coordinator
for 2.8 s, 1,086 were in that queue.

**Fix.** Only the longest iteration of a backlog counts as a pause. The pacer also refuses a transaction whose deadline would pass well before the
next iteration. The queue can therefore exceed a timeout by about one iteration.

That bounds this queue and not the whole wait, which is [open](ke2-failover-with-34000-connections.md). One run before and one after the fix used
`DRIVER=lightweight benchmarks/connections.sh 1500 6000 10 kill`, with nodes and clients on four cores of a busy host, at about four times the capacity.
The five nodes' longest waits were 33, 19, 8, 19 and 20 s before, and 34, 8, 8, 15 and 17 s after. Both clusters worked off the backlog, with one election
and every acknowledged transaction stored.

**Failed attempt.** Counting real time made a resumed node refuse its queue with 53000, and was reverted.

**Cost.** A node that is paused twice before its queue empties can refuse the transactions in it.

**Test.** `TransactionPacerTest.slowIterationsDoNotExtendTheTimeout` and `shortIterationsBetweenSlowOnesDoNotExtendTheTimeout`. `pauseOfTheProcessRefusesNothing` rejects the failed attempt.
