# A trigger's lock hid a schema change from its statement

Status: fixed

**Found by** an independent tester (a model), with `12-routines/nested_write_hides_schema_change.py`.

**Symptom.** A cascade left a new index without its entry, or wrote to freed storage.

**Cause.** The schema was compared only when a lock was new, and only for the innermost statement. Reads had the same gap.

**Fix.** Every write lock and read compares its own frame's plan with the table's last change. See
[obsolete-plans.md](../obsolete-plans.md).

**Failed attempts.** None.

**Cost.** One comparison for each new write lock, and a null check for a held one.

**Test.** `ObsoletePlanTest.cascadeUsesTheDefinitionThatATriggerHasLocked`.
