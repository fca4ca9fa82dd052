# A switchover held writes for an attempt that could not succeed

Status: fixed

**Found by** an independent tester (a model), in the [measured drain](../switchover-under-load.md).

**Symptom.** Beside overlapping transactions of 5 s, `quorate switchover` held every write for 2.0 s, and gave up after 12.4 s. With the earlier drain, the tester's longest write took 0.51 s.

**Cause.** Two measurements of 5 s gave a timeout of 10 s, which was cut to the limit of 2 s and attempted.

**First fix.** After a measurement beyond the limit, the next one gave up at twice the limit. The longest write in the same case took 0.05 s, and the command gave up after 9.7 s.
Transactions of 2 to 4 s still caused the attempt of 2 s, and each measurement had its own 6 s, so giving up could take 30 s.

**Fix.** All waits share a deadline of 6 s, and an attempt that the measurements do not fit into it is not made. Two measurements beyond the limit end the switchover.

That alone had been [tried before](../switchover-under-load.md#options): in an overload, open transactions end much sooner once new ones are held. So a measurement also times how long 100 of its transactions stay open.
If that is over half of the limit, the attempt at the limit follows at once. Extrapolating from an attempt's first second was rejected on paper: transactions that share a processor end late in it, as do those that sleep.

Four sessions ran overlapping transactions on three nodes, once for each build. The command's time includes the start of its JVM on a busy host.

| Transactions, s | 7ff2df00: the command, s | Its longest write, s | With the fix | Its longest write |
|---|---|---|---|---|
| 1.8 | Succeeds after 7.6 | 1.83 | Succeeds after 6.3 | 1.41 |
| 3 | Gives up after 12.6 | 2.02 | Gives up after 6.7 | 0.07 |
| 3.8 | Gives up after 16.6 | 2.01 | Gives up after 10.7 beside a build; then 6.9 and 7.0 | 0.13; 0.04; 0.03 |

With 3,000 connections that offered three times the capacity of four cores, `quorate_switchover()` gave up on all three tries with either build: after 6.4 to 9.3 s before, and 4.6 to 5.5 s now.

**Cost.** A switchover that would have succeeded after more than 6 s gives up. If 100 or more sessions think for over 2 s, one attempt still holds writes for 2 s, since they look like an overload.
So can transactions of just over 2 s, whose measurements fall below the limit.

**Test.** In `TransactionDrainerTest`, `attemptsShareOneDeadline`, `fewOverlappingTransactionsBeyondTheMaxDelayCauseNoLongAttempt` and `backlogBeyondTheMaxDelayCausesOneLongAttempt` fail without the fix.
