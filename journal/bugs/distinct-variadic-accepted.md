# `VARIADIC` was accepted after `DISTINCT` or `ALL`

Status: fixed

**Found by** `SyntaxDifferentialIT`, once, with `-Dfuzz.seed=940000`. A later run of that seed passed without the fix.

**Symptom.** `count(DISTINCT VARIADIC ARRAY[1])` returned 1. PostgreSQL 15 gives 42601.

**Cause.** `FunctionParser` parsed the two keywords independently.

**Fix.** A statement gets 42601. Stored text still parses, since a view of an earlier release can have this form.

**Cost.** A dump of such a view must be edited before it is restored.

**Test.** `ScriptTest` with `type-resolution.sql`, and `ParserTest.parsesAStoredViewWithDistinctVariadic`.
