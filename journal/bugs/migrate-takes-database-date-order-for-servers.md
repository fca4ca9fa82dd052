# migrate took the database's date order for the server's

Status: fixed

**Found by** an independent tester (a model).

**Symptom.** With `DateStyle` MDY in the server and DMY in the database, pgjdbc read `03/02/2020` as March 2 before the migration, and as February 3 after it.

**Cause.** `quorate.server_date_style` came from `reset_val`, which includes `ALTER DATABASE`. The fix that added that setting caused it.

**Fix.** The field order comes from the command's own pgjdbc session, which has the one that an application's gets.

**Cost.** None.

**Test.** `MigrateCommandIT.storesNoSettingOfTheOperatorOrTheDatabaseAsTheServers`.
