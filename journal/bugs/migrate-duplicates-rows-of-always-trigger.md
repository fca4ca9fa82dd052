# An `ENABLE ALWAYS` trigger fired again during a migration

Status: fixed

**Found by** an independent tester (a model), with `migrate_duplicates_rows_of_always_trigger`.

**Symptom.** Each audit row was in the cluster twice.

**Cause.** The subscription fired the trigger, and also received what it had written in the source.

**Fix.** The modes of triggers are tried with the definitions, and take effect in the transaction that records the cutover. `--reverse`
names such a trigger, which would do the same in the source.

**Cost.** None.

**Test.** `MigrateCommandIT.copiesRowsThatDefinitionsWouldRefuseOrRepeat`.
