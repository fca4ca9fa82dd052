# A `NOT VALID` check kept a migration from ever ending

Status: fixed

**Found by** an independent tester (a model), with `migrate_never_copies_rows_of_not_valid_check`.

**Symptom.** The copy failed with 23514 at each retry, and the command waited.

**Cause.** The check existed before the old rows were copied.

**Fix.** Such checks of tables and domains take effect at the cutover. The command exits at the second error that no retry can overcome.

**Cost.** After repairing such an error, the operator repeats the command.

**Test.** `MigrateCommandIT.copiesRowsThatDefinitionsWouldRefuseOrRepeat`, and `exitsAtAnErrorThatNoRetryOvercomes`.
