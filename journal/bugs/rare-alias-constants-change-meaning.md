# Rare forms of OID alias constants change their meaning

Status: open

**Found by** an independent tester (a model), beside PostgreSQL 18. A unit test reproduces each.

**Symptom.**

| Constant in a definition | What happens | Test, expected to fail |
|---|---|---|
| `'clerk'::regrole` | It follows the name if the role is renamed from another database. PostgreSQL refuses the constant | `DatabaseTest.roleConstantFollowsARenameFromAnotherDatabase` |
| `nextval('19997')` | It keeps the template's OID in a copy, and gets 42P01 | `DatabaseTest.numericConstantDenotesTheCopyOfItsSequence` |
| `('item' COLLATE "C")::regclass` | It is looked up at each use, in the caller's search path | `KnownDifferencesTest.collatedRegclassConstantKeepsItsTable` |
| `'lower(text)'::regprocedure` | It denotes the built-in function, although a user's precedes it in the search path | `KnownDifferencesTest.regprocedureConstantFollowsTheSearchPath` |
| A literal of a user's domain called `regclass` | A table's rename rewrites it | `KnownDifferencesTest.renameKeepsALiteralOfADomainNamedRegclass` |

**Cause.** Definitions are stored as text, and `NameTranslator.translateConstant` recognizes a constant by its syntax. The cause of each form was not traced further.

**Fix.** None was attempted.

**Cost.** None.

**Test.** Those above.
