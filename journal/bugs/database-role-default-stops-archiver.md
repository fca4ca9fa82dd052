# A database's default role stopped backups and the archiver

Status: fixed

**Found by** an independent tester (a model), with `database_role_default_stops_archiver.py`.

**Symptom.** After its owner ran `ALTER DATABASE quorate SET role`, the operator's commands got 42501.

**Cause.** They overrode only the timeouts among the stored defaults.

**Fix.** They also set `role` to `none` and `default_transaction_read_only` to `off`.

**Cost.** None.

**Test.** `OperatorSecurityIT.commandsIgnoreTheOverloadsAndDefaultsOfUsers`.
