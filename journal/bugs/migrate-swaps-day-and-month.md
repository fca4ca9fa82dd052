# A migration lost the field order of the source's DateStyle

Status: fixed

**Found by** an independent tester (a model).

**Symptom.** With `datestyle = 'iso, dmy'` in postgresql.conf, pgjdbc's sessions in the cluster read `03/02/2020` as March 2, and so did the cutover's refresh of a materialized view.

**Cause.** migrate stores the setting as the database's. As in PostgreSQL, a startup value of `ISO` replaces that whole, where it keeps the order of postgresql.conf.

**Fix.** migrate also stores it as `quorate.server_date_style`, which a login takes for the server's value. The refresh sets the database's style within its own query.

The same command now dumps with `standard_conforming_strings = on`, takes `BEGIN ATOMIC` only in a routine, omits the `MAINTAIN` privilege instead of losing its whole `GRANT`, and accepts a keyless table whose columns can only be sorted or only be hashed.

**Rejected.** Keeping a database's order at every login, which would differ from PostgreSQL for `ALTER DATABASE`.

**Cost.** A database that was migrated earlier needs `ALTER DATABASE ... SET quorate.server_date_style`.

**Test.** `MigrateCommandIT.keepsTheMeaningOfDatesAndLiterals` and `DefinitionCopierTest.grantKeepsItsOtherPrivilegesWithoutMaintain`. The keyless table has none.
