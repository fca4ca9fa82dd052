# A concurrent setval reversed a transaction's serial IDs

Status: fixed

**Found by** an independent tester of the fixes (a model): `rewind_reverses_ids.py`.

**Symptom.** Two inserts committed as 3 and then 2, and `currval` named the first.

**Cause.** A regression of [the rewind counts](replay-keeps-value-after-setval.md), never released. The replay drew the value from
before the rewind again, and kept the later one.

**Fix.** A transaction that drew from one sequence on both sides of a rewind gets 40001.

**Cost.** That 40001, and a map lookup for each replayed value; not measured.

**Test.** `SequenceRewindTest.rewindBetweenTwoDrawsFailsTheirTransaction`.

The script reuses its session after the 40001, and then hangs with no verdict, as it does on d28f5e9. With a new session for each
trial, it fails 5 of 5 without the fix and passes with it.
