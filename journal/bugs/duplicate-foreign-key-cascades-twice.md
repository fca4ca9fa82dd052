# Two equal foreign keys cascaded an update twice

Status: fixed

**Found by** an independent tester (a model), with `duplicate_foreign_key_cascades_twice.py`.

**Symptom**: `UPDATE ... SET id = id - 1` moved children down by two.

**Cause**: The batch of the second constraint found the children that the first batch had moved to another removed key.

**Fix**: The queue of [merge-cascade-deletes-moved-children.md](merge-cascade-deletes-moved-children.md) runs both
constraints for one parent before the next.

**Cost**: Not measured.

**Test**: `ScriptTest` with `foreign-key-actions.sql`, and `DifferentialIT.foreignKeyActionsMatchPostgres`.
