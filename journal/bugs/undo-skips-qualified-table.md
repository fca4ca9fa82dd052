# The documented undo command copied no row of a table outside public

Status: fixed

**Found by** an independent tester (a model), with `undo_skips_qualified_table.py`.

**Symptom.** With `--table billing.ledger_entry` in both positions, the command printed nothing, copied nothing and exited with 0.

**Cause.** The `--table` of `pg_restore`, added to omit the `setval` calls, takes no schema and ignores a name that matches nothing.

**Fix.** The command gives `pg_restore` the schema in `--schema`, and `--strict-names` makes an unmatched name an error.

**Cost.** None: only the manual changed.

**Test.** `UndoProcedureIT`, which runs the command from the manual for two schemas.
