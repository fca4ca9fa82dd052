# A deferred trigger had the names from before a rename

Status: fixed

**Found by** an independent tester (a model): a lead without a script.

**Symptom.** `TG_NAME`, `TG_TABLE_NAME` and `TG_TABLE_SCHEMA` were those of the statement, so dynamic SQL could name another table.

**Cause.** The event kept its compiled trigger.

**Fix.** The trigger is compiled again when it fires, if one of the names has changed.

**Cost.** None that was measured.

**Test.** `RoutineSessionTest.deferredTriggerHasTheNamesOfItsCommit`.
