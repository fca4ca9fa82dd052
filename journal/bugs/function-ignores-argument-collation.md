# A function's parameter ignored the collation of its argument

Status: fixed

**Found by** an independent tester (a model), with `function_ignores_argument_collation.sql`.

**Symptom.** `lower(name)` in a function folded 'É' although the argument had `COLLATE "C"`.

**Cause.** `RoutineBinder.createRoutine` passed the declared parameter types, which have the default collation.

**Fix.** From cluster version 5, the parameters, PL/pgSQL variables and aggregate state of a routine with a string body get the arguments'
collation. It is part of the key of `RoutineCache`, and of the name by which the planner matches calls. The raise [keeps the stored
results](../cluster-version-5.md#the-raise). Applying it only outside stored expressions was rejected: a query would then disagree with its
index.

**Cost.** A routine on which stored data depend keeps the bug until it is replaced or its mark is reset.

**Test.** `DomainValueTest.parameterOfFunctionHasCollationOfArgument` and `Version5ResultsTest`. In a rolling upgrade of three nodes from
8459effd, all nodes gave equal results after each step, and the first design of the raise repaired two indexes and 3,000 rows.
