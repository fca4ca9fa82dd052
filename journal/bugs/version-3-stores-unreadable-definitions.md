# Version 3 stored new system columns, column definition lists and encodings

Status: fixed

**Found by** an independent tester (a model): `version_3_stores_unreadable_definitions.py`.

**Symptom.** The earlier release gave XX000 or 0A000 for such a view or default.

**Cause.** `DefinitionCompatibility` compared only the names of relations, and overloads.

**Fix.** It also knows each system relation's number of columns, and refuses the other two forms. Of 1,019 test queries, those
that work only on this release were then stored as views in a mixed cluster. Five were accepted and failed on c8213dc3: three
with `oidvector` or `int2vector`, one with `'2 millenniums'`, and one that casts `pg_settings.setting`. Those stay open, since
refusing them needs that release's parsers.

**Cost.** None from version 4.

**Test.** `Version3UpgradeTest.definitionThatTheEarlierReleaseCannotEvaluateIsRefused`; for the rest,
`literalThatTheEarlierReleaseCannotReadIsRefused` is expected to fail.
