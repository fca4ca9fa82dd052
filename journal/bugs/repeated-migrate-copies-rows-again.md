# A repeated `quorate migrate --skip-refused` copied old rows into live tables

Status: fixed

**Found by** an independent tester (a model), with `repeated_migrate_copies_rows_again`.

**Symptom.** After a complete cutover, the same command doubled a keyless table, and brought deleted rows back.

**Cause.** The end of a migration drops its only record, and "already exists" counted as a refusal to skip.

**Fix.** The first step refuses if the target has any table or sequence of the source, whatever the options. A table that is added later
must be empty before its copy. Requiring only empty tables was rejected: an application can have emptied them, and its sequences would be
reset.

**Cost.** Tables cannot be created in advance. The repeated command exits with 1, since nothing proves that the tables came from a
migration.

**Test.** `MigrateCommandIT.skipsOnlyWhatWasRefusedAndNeverCopiesTwice`.
