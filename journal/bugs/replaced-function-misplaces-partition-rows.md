# Replacing a partition key's function left rows in the wrong partitions

Status: fixed

**Found by** an independent tester (a model), as a lead without a script.

**Symptom.** Queries that prune would miss them, as they do in PostgreSQL.

**Cause.** Only indexes followed a change of a function, or of a type that it handles.

**Fix.** `RoutineIndexes` checks the rows of all partitions, and the change gets 23514 if one would have to move.

**Cost.** A scan of the table, during which its writers wait.

**Test.** `RoutineIndexTest`.
