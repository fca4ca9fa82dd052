# A function's parameter ignores the collation of its argument

Status: open

**Found by** an independent tester (a model), with `function_ignores_argument_collation.sql`.

**Symptom.** `lower(name)` in a function folds 'É' although the argument has `COLLATE "C"`.

**Cause.** `RoutineBinder.createRoutine` passes the declared parameter types, which have the default collation.

**Fix.** None yet; the design was read through, and not built. It is `Collations.applyTo` on each parameter type, with the
collations in the keys of `RoutineCache` and of the body's plans, since `DataType.equals` ignores them. That changes the results
of immutable functions, which index keys, generated columns and partition keys store. So it needs a cluster version whose raise
rebuilds those, and the raise to 5 migrates nothing.

**Rejected.** Applying it only outside stored expressions: a query would then disagree with its index.

**Cost.** Until then, write `lower(name COLLATE "C")` in the body.

**Test.** `DomainValueTest.parameterOfFunctionHasCollationOfArgument`, expected to fail.
