# A switchover held writes for an attempt that could not succeed

Status: fixed

**Found by** an independent tester (a model), in the [measured drain](../switchover-under-load.md).

**Symptom.** Beside overlapping transactions of 5 s, `quorate switchover` held every write for 2.0 s, and gave up after 12.4 s. With the earlier drain, the tester's longest write took 0.51 s.

**Cause.** Two measurements of 5 s gave a timeout of 10 s, which was cut to the limit of 2 s and attempted.

**Fix.** After a measurement beyond the limit, the next one gives up at twice the limit. The longest write in the same case took 0.05 s, and the command gave up after 9.7 s, in one run.

Giving up as soon as both measurements exceed the limit was proposed. That had been [tried before](../switchover-under-load.md#options): in an overload, open transactions end much sooner once new ones are held.
The factor of two is a compromise and was not measured in an overload. The earlier drain had the same bound of 4 s.

**Still open.** Overlapping transactions of 2 to 4 s cause the attempt of 2 s. The attempts have no common deadline, which would also end those that succeed late in an overload, so giving up can take much longer than 6 s.

**Cost.** A switchover gives up if a transaction of over 2 s is followed by one of over 4 s, where the bound was 6 s. The automatic one for avoiding sessions has half of each.

**Test.** `TransactionDrainerTest.overlappingTransactionsFarBeyondTheMaxDelayCauseNoLongAttempt` fails without the fix. `attemptOfTheMaxDelayIsTheLast` and `longMeasurementsCauseOneShortAndOneLongAttempt` cover the limit and the number of attempts, which no test did.
