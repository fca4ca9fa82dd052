# `CREATE INDEX CONCURRENTLY` skipped the checks of other DDL

Status: fixed

**Found by** an independent tester (a model), as a lead without a script.

**Symptom.** Its index could name a temporary relation, or pass the catalog's limit.

**Cause.** It edits the catalog in side transactions, outside `DdlPlan.changeSchema`.

**Fix.** Its first transaction runs `DefinitionCheck` and `checkGrowth`.

**Cost.** None.

**Test.** `RoutineIndexTest`.
