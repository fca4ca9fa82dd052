# migrate omitted the settings of postgresql.conf

Status: fixed

**Found by** an independent tester (a model).

**Symptom.** A source with a `TimeZone` in its configuration file gave other results after the migration, with no finding.

**Cause.** Only `pg_db_role_setting` was read.

**Fix.** The settings that change results become those of the database, and one that the cluster refuses is a finding. `psql` reads them: pgjdbc's startup message replaces `TimeZone` and `DateStyle`, and `pg_file_settings` needs a superuser and lacks the command line.

**Cost.** The command needs `psql`. A setting that the migrating role overrides is not copied.

**Test.** `MigrateCommandIT.copiesTheSettingsOfTheServer`.
