# A recheck took a lateral row for absent if no column of its source was read

Status: fixed

**Found by** an independent tester (a model): `lateral_recheck_gives_nulls.py`.

**Symptom.** After a READ COMMITTED lock wait, `LEFT JOIN LATERAL (SELECT quantity FROM generate_series(1, 1))` gave NULL. It was
a regression from the [full recheck](kb4-read-committed-reruns.md).

**Cause.** `FullRecheckPlanner.testPresence` inferred that the row existed from a non-null column of its first source.

**Fix.** A lateral side that computes values gets the presence slot that whole-row references use. Reading every column of the
source was rejected: a row of nulls is present too.

**Cost.** One constant for each joined row of a locking statement. Not measured.

**Test.** `FullRecheckTest.lateralValueIsComputedAgainIfItsRowWasPresent`.
