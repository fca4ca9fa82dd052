# A new enum label gave a READ COMMITTED statement a new snapshot

Status: fixed

**Found by** an independent tester (a model): `new_label_rerun_changes_snapshot.py`.

**Symptom.** An `UPDATE` that waited for a lock, and then read a label that was added meanwhile, also wrote a row that was
inserted after it began. Its result was that of a statement that began later.

**Cause.** A plan's types hold the labels of its catalog, so `SqlEngine.rerunForNewLabel` planned and ran the statement again, at
the newest commit.

**Fix.** It runs again on its snapshot, as after a lock wait, with a catalog to which `LaterLabels` has added only the new labels.
Teaching the running plan the label was rejected: its spilled rows and its casts from text use other copies of the type. Like any
schema change, the label still [gives a new snapshot](ke10-read-committed-gets-40001.md) to a statement that afterwards takes its
first lock on another table or a sequence, and to a `DO` block.

**Cost.** The rerun reads the newest record of every enum, and its reply waits for the newest commit.

**Test.** `FullRecheckTest.newEnumLabelKeepsTheSnapshot`.
