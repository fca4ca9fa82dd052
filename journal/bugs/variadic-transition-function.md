# An aggregate could not have a `VARIADIC` transition function

Status: fixed

**Found by** an independent tester (a model).

**Symptom.** `CREATE AGGREGATE collect (VARIADIC int[])` got 42883 if its transition function's last parameter was `VARIADIC int[]` too.

**Cause.** The function was resolved like a plain call, which takes the array for one element.

**Fix.** From cluster version 5, an array is passed as the whole variadic parameter. An earlier release could not bind such an aggregate.

**Regression.** An independent tester (a model) found that a variadic overload of other types then hid the right function. Only one with equal or polymorphic types counts now
(`transitionFunctionIgnoresAVariadicOverloadOfOtherTypes`).

**Cost.** None.

**Test.** `RowTypeKnownIssuesTest.transitionFunctionCanBeVariadic`.
