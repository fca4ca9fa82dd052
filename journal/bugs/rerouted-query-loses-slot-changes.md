# A query that had consumed a slot was started again on the coordinator

Status: fixed

**Found by** an independent tester (a model), with `rerouted_query_loses_slot_changes.py`.

**Symptom.** It returned no row, and the slot had passed its three changes.

**Cause.** A STABLE function needed the coordinator only when it ran, after the slot had advanced, and the restart checked for no effect.

**Fix.** A statement with a routine moves to the coordinator before it changes a slot. `RoutedTransaction` also restarts no statement after
any unrepeatable effect, and gives 0A000 instead.

**Cost.** Such a query decodes on the coordinator.

**Test.** `SlotIT.queryWhoseFunctionNeedsTheCoordinatorGetsAllChanges`.
