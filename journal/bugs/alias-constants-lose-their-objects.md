# regproc and regtype constants were not tracked

Status: fixed

**Found by** an independent tester (a model), as a lead without a script.

**Symptom.** `DROP` or `RENAME` of a function broke a definition with `'f'::regproc`, and an unqualified one could not be stored.
`pg_depend` lacked `regtype` constants and partition keys, and a body kept `'t'::regtype` unqualified, so dumps did not restore.

**Cause.** `NameTranslator`, `DependencyRows` and `StandardBodies` each handled only some OID alias types.

**Fix.** They handle `regproc`, `regprocedure` and `regtype`, and the rename of a routine translates stored text.

**Cost.** None.

**Test.** `DefinitionMeaningTest.aliasConstantKeepsItsObject` and `dumpCanOrderAndResolveAliasConstants`.
