# A dump had no schema for a cast in function syntax

Status: fixed

**Found by** an independent tester (a model): `dump_leaves_function_style_cast_unqualified.py`.

**Symptom.** `state('open')` in a default, index or view got 42883 in a restore, and in an SQL-standard body at once. So did
`field(row)` in such a body.

**Cause.** Only type names were qualified, renamed and tracked. A standard body looked for each call without a schema in
`pg_catalog`.

**Fix.** A new definition stores the call as a cast, with an alias for the name that it gave. `NameTranslator` converts earlier
text too, unless the call could select a field. A body gets the type's schema.

**Cost.** None.

**Test.** `DumpStatementTest.castInFunctionSyntaxFollowsItsType`, `DumpRestoreIT`.
