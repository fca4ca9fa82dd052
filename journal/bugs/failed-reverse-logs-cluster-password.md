# A wrong `--reverse` wrote the cluster's password to the source's log

Status: fixed

**Found by** an independent tester (a model), with `failed_reverse_logs_cluster_password`.

**Symptom.** The log had it 21 times, and the forward subscription stayed disabled.

**Cause.** PostgreSQL logs the text of a failed statement, and with `log_statement`, of any.

**Fix.** The session first turns off statement logging, activity tracking and `pg_stat_statements`. Any failure before writers start enables
the forward subscription again.

**Cost.** The source's log lacks the later statements of that session.

**Test.** `MigrateCommandIT.wayBackHasItsOwnSlotAndLaterTablesAndLogsNoPassword`.
