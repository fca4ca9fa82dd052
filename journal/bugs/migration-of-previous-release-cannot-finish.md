# A migration that an earlier release began with `--skip-refused` could not finish

Status: fixed

**Found by** an independent tester (a model), with `migration_of_previous_release_cannot_finish.py`.

**Symptom.** After an upgrade, every command refused the unlogged and refused tables that the first had reported.

**Cause.** That release stored no omissions, which was read as an empty list.

**Fix.** For such a state, `--skip-refused` accepts the omissions whose OIDs precede that of the publication, which the first command creates. A table or
partition that was [added later](skip-refused-omits-new-partition.md) is still refused.

**Failed attempts.** None.

**Cost.** For such a migration, large objects are accepted whenever they were made, and so is a table that was created during the first command's dump.
All are printed. OIDs that wrap around meanwhile defeat the comparison.

**Test.** `MigrateCommandIT.finishesAMigrationThatStoredNoOmissions`.
