# A rolled-back `ALTER SEQUENCE` moved the stored sequence

Status: fixed

**Found by** an independent tester (a model), with `rolled_back_alter_sequence_moves_sequence.py`.

**Symptom.** A transaction altered a sequence, drew from it and rolled back. After a failover, or in a dump, a sequence with `START 1 INCREMENT 10`
continued at 1646. If the transaction had called `setval` near the limit, each later draw got 2200H.

**Cause.** [An earlier fix](unchanged-alter-sequence-keeps-draws.md) reserves such draws under the old storage too. It logged the drawn value as it was.

**Fix.** The reserved value is rounded to the old series. Nothing is reserved after `setval` or a change of direction, as after `RESTART`. The
first draw after the rollback logs the old position again.

**Not chosen.** Reserving nothing if the increment has changed, since a failover would then repeat values that a client has seen.

**Cost.** Until that first draw, a failover or a dump still skips as far as the transaction drew, which is far with a large increment.

**Test.** `AlteredSequenceTest.failoverAfterARollbackKeepsTheOldSeries` and `failoverAfterARollbackSkipsOnlyABlock`.
