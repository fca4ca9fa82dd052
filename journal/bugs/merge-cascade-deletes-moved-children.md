# A MERGE deleted the children of a surviving parent

Status: fixed

**Found by** an independent tester (a model), with `merge_cascade_deletes_moved_children.sql`.

**Symptom**: A MERGE deleted stop 3 and renumbered stop 4 to 3. The parcel of stop 4 was deleted.

**Cause**: Pending actions ran in one batch for each `ForeignKeyEnforcer`, so every `ON UPDATE` preceded the `ON
DELETE`.

**Fix**: All foreign keys now share one queue of `ForeignKeyEvent`s, in the order of the writes, as PostgreSQL's
triggers do. Deferred checks in autocommit mode, and the checks of deferrable unique keys, follow the whole queue; they
too had run before later cascades, and given a false 23503.

**Cost**: One small object for each event; not measured.

**Test**: `ScriptTest` with `foreign-key-actions.sql`, and `DifferentialIT.foreignKeyActionsMatchPostgres`.
