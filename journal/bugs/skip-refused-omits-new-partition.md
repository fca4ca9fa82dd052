# `--skip-refused` let a cutover omit a new partition

Status: fixed

**Found by** an independent tester (a model), with `skip_refused_omits_new_partition`.

**Symptom.** The migration completed with 1 of 101 rows.

**Cause.** Each missing relation counted as refused.

**Fix.** `MigrationState` records what the first command omitted, and the option covers only that. The check runs again before writers start
and after the comparison, with one that every table is published.

**Cost.** A migration that 8459effd began with refused tables has no such record, and must start again.

**Test.** `MigrateCommandIT.skipsOnlyWhatWasRefusedAndNeverCopiesTwice`.
