# A write through a view did not lock the view

Status: fixed

**Found by** an independent tester (a model), with `view_change_loses_concurrent_row.py`.

**Symptom.** A migration redirected a view, copied the rows and dropped the old table. A concurrent `INSERT` went to the old table, and was
lost.

**Cause.** Each operator locked the table that it wrote, and the binder had already replaced the view by that table.

**Fix.** `WriteTarget.bind`, through which every write resolves its target, records each view on the way. `DataPlan.run` locks them before
it opens the plan.

**Cost.** One intent lock for each view. An `INSERT ... SELECT` through a view is no bulk load. A write to a table loops over an empty
array.

**Test.** `ViewWriteLockTest`.
