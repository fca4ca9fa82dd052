# Sequence values ignored the order of a row lock if the row's bytes were unchanged

Status: fixed

**Found by** an independent tester (a model), with `sequence_drawn_before_row_lock.py`.

**Symptom.** The second holder of a lock stored the smaller ID, so a consumer that polls by ID missed its row.

**Cause.** A replay took equal bytes for an uncontended lock. A holder that only locks, or writes the same value, leaves
them equal.

**Fix.** Each commit stamps its locks in `LockStamps`, a fixed table by key hash. A replay with sequence or clock values
takes them again after any lock whose stamp is newer than its snapshot, or whose snapshot is of another term. Always
drawing again was rejected, since it would use up `serial` keys twice as fast. The existing write stamps were rejected
too: they miss locks without writes, and would give a single client gaps.

**Cost.** 4.5 MiB on the coordinator, and a CRC and an atomic write for each lock of a commit. A hash collision causes a
needless redraw, and so a gap. Not measured.

**Test.** `SequenceOrderTest.valueFollowsAnEarlierHolderThatLeftTheRowUnchanged` and
`valueFollowsTheHolderThatItsStatementWaitedFor`.
