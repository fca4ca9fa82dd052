# The raise to version 4 qualified a column with a shadowed alias

Status: fixed

**Found by** an independent tester (a model): `view_migration_uses_shadowed_alias.py`.

**Symptom.** A view with `USING`, whose subquery reused an alias of the join, got 42703.

**Cause.** `MergedColumnReferences` names the input of the merged column without regard to nearer aliases.

**Fix.** `ShadowedAliases` renames the subquery's alias in the raise to version 5. The invalid reference cannot have another
meaning, since a nearer column of that name would have hidden the merged one. Correcting `MergedColumnReferences` would not have
repaired the text that version 4 has overwritten.

**Cost.** None.

**Test.** `Version3UpgradeTest.viewKeepsItsResultAndItsDumpRestores`, `viewsThatVersion4HasBrokenAreRepaired`.
