# A trigger's new partition hid its statement's row

Status: fixed

**Found by** an independent tester (a model), with `12-routines/partition_added_during_write_hides_row.sql`.

**Symptom.** The row went to the default partition, where no lookup found it, and the primary key then admitted a duplicate.

**Cause.** A new partition edits neither its parent nor the default partition, so the check of tables in use passed.

**Fix.** It gets 55006, as in PostgreSQL, if a running writer names an ancestor or the default partition, or a foreign-key
action is updating an ancestor.

**Failed attempts.** None.

**Cost.** None.

**Test.** `NestedSchemaChangeTest.indirectChangeIsRefusedIfItsCallerWouldMissIt`.
