# A `regproc` constant prevented overloads of its function

Status: fixed

**Found by** an independent tester (a model), as a lead without a script.

**Symptom.** `CREATE FUNCTION` got 2BP01 if a default, check or view had `'name'::regproc`. PostgreSQL accepts it.

**Cause.** The stored text would have become ambiguous.

**Fix.** `NameTranslator` rewrites such a constant as a cast from `regprocedure`. Arrays and `RETURN` or `BEGIN ATOMIC` bodies were added later.

**Cost.** The first overload of a name reads every stored definition. In a body, a literal without a cast still gives 2BP01.

**Test.** `DefinitionMeaningTest.regprocConstantKeepsItsRoutineBesideAnOverload`. `KnownDifferencesTest.bodyPermitsAnOverloadOfAFunctionThatALiteralNames`, whose literal has no cast, is expected to fail.
