# A rerun gave a row a sequence value from before that row's last write

Status: fixed

**Found by** an independent tester (a model), with `rerun_gives_row_an_older_sequence_value.py`.

**Symptom.** A row's version went from 101 to 100.

**Cause.** A rerun got the discarded attempt's values by position, although it had locked another row first.

**Fix.** `SequenceDraws` keeps a digest of the locks that preceded each value. Behind other locks, it reuses the values only if they are
consecutive and no one has drawn since.

**Cost.** A multiplication for each row lock, and a gap in the sequence in such a rerun.

**Test.** `RerunValueOrderTest.rerunKeepsItsValuesOnlyForTheSameRows`.
