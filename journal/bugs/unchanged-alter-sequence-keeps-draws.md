# A rollback kept the draws after an `ALTER SEQUENCE` that changed no value

Status: fixed

**Found by** `DifferentialIT`, with `-Ddifferential.firstSeed=930005 -Ddifferential.seedCount=1`.

**Symptom.** After `BEGIN; ALTER SEQUENCE s INCREMENT 1; SELECT nextval('s'); ROLLBACK`, with an increment that was already 1, the
sequence kept its new position. PostgreSQL undoes the draw. Such a statement also left other sessions their cached values.

The test of the fix showed a second bug: if the statement did change a value, a failover before the commit repeated the values
that the transaction had drawn and returned.

**Cause.** The sequence took new storage only if its range or cache size differed; in PostgreSQL any option but `OWNED BY` does
that. Draws were reserved only under the new storage, which a failover discards with the transaction.

**Fix.** The options decide, not their values. The transaction also reserves each draw under the old storage, if the old
definition could reach that value. Only the logged position moves, so a rollback resumes at the old one and a new term after the
reserved block. `RESTART` is excluded: its user chooses the values, and one near the limit would exhaust the sequence.

**Not chosen.** Keeping the storage and rewinding it at a rollback. It needs a hook in every kind of undo, and a rerun would reuse
values that the rewind had made available again.

**Cost.** Such a transaction logs two reservations for each block. After its rollback, a failover can skip the values that it drew.

**Test.** `AlteredSequenceTest`.
