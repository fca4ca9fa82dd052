# A statement beyond the history limit missed a moved row whose key was reused

Status: fixed

**Found by** an independent tester (a model), with `history_limit_misses_moved_row.py`.

**Symptom.** A READ COMMITTED `UPDATE` of all rows waited while a row got another key, a new row took the old one, and the history was pruned. It changed the new row and missed the moved one.
Conversely, any deleted row, or any changed row in the range of a spilled commit, ran the statement again on a new snapshot.

**Cause.** Without versions, only an absent key was taken for a possible move.

**Fix.** `MoveLog` keeps the hashes of the keys that rows have left, beyond their versions. The statement runs again only for such a key. Past 4,096 moves in one commit,
[any row of that table counts](spilled-move-of-many-equal-rows.md). `SpillTest` had modelled a move as plain writes, which no SQL statement makes; it now marks them as moves, and expects the same row.

**Cost.** Up to about 3 MB on a coordinator whose rows change their keys.

**Test.** `PrunedHistoryTest`, and the spilled variant of `LockWaitVariantsTest`.
