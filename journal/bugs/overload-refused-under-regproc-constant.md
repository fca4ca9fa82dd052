# A `regproc` constant prevented overloads of its function

Status: fixed

**Found by** an independent tester (a model), as a lead without a script.

**Symptom.** `CREATE FUNCTION` got 2BP01 if a default, check or view had `'name'::regproc`. PostgreSQL accepts it.

**Cause.** The stored text would have become ambiguous.

**Fix.** `NameTranslator` rewrites such a constant as a cast from `regprocedure`.

**Cost.** The first overload of a name reads every stored definition. A `RETURN` or `BEGIN ATOMIC` body, or an array constant, still gives 2BP01.

**Test.** `DefinitionMeaningTest.regprocConstantKeepsItsRoutineBesideAnOverload`.
