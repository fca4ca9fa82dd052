# A migration made PostgreSQL 18 refuse updates

Status: fixed

**Found by** an independent tester (a model), with `publication_breaks_updates_on_postgres_18`.

**Symptom.** A table with `REPLICA IDENTITY FULL` and a generated column got 42P10. On any version, a generated key column stopped the
subscription at a `DELETE`.

**Cause.** Each replica identity was accepted.

**Fix.** Both are obstacles, which the command names before it publishes anything.

**Cost.** Such a table needs another key.

**Test.** `MigrateCommandIT.namesWhatPostgresCannotPublishOrApply`, for the key; only the script covers version 18.
