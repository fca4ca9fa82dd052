# migrate stored the operator's PGOPTIONS as the database's defaults

Status: fixed

**Found by** an independent tester (a model).

**Symptom.** With `PGOPTIONS='-c timezone=Asia/Tokyo'`, the migrated database had that zone, with no finding.

**Cause.** The server's settings are read from `reset_val`, which includes startup options.

**Fix.** The programs get no `PGOPTIONS`, and that query none of the settings in the `options` of `--source`. Other options stay, since a proxy can route by them.

**Cost.** None.

**Test.** `MigrateCommandIT.storesNoSettingOfTheOperatorOrTheDatabaseAsTheServers`.
