# `quorate migrate` refused a generated column over `COLLATE "C"` text

Status: fixed

**Found by** an independent tester (a model), with `migrate_refuses_generated_column_with_collation.py`.

**Symptom.** It claimed that the cluster computes other values for `upper(name)`.

**Cause.** A regression of [the check of generated values](migrate-check-accepts-unmigratable-database.md): its sample lacked the columns' collations.

**Fix.** The sample keeps `C` and `POSIX`.

**Cost.** None.

**Test.** The table `place` in `MigrateCommandIT`.
