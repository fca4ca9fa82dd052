# A new enum label gives a READ COMMITTED statement a new snapshot

Status: open

**Found by** an independent tester (a model): `new_label_rerun_changes_snapshot.py`.

**Symptom.** An `UPDATE` that waited for a lock, and then read a label that was added meanwhile, also wrote a row that was
inserted after it began. Its result is that of a statement that began later.

**Cause.** A plan's types hold the labels of its catalog, so `SqlEngine.rerunForNewLabel` plans and runs the statement again.

**Fix.** None was built. The statement would need the newest catalog with the rows of its old snapshot, and a transaction has one
position for both. docs/compatibility.md lists the case.

**Cost.** None.

**Test.** `FullRecheckTest.newEnumLabelKeepsTheSnapshot`, expected to fail.
