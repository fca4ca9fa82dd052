# The documented undo procedure set the live sequences back

Status: fixed

**Found by** an independent tester (a model), with `undo_procedure_rewinds_sequence.py`.

**Symptom.** After "Undo a mistake", inserts got 23505, or IDs repeated.

**Cause.** `pg_dump --data-only --table` also emits `setval` for the table's sequences, and the manual piped that into the live
cluster.

**Fix.** The manual pipes a custom-format dump into `pg_restore --table`, which selects only the table's rows. Excluding sequences
by a name pattern misses a renamed one, and filtering lines can cut a multi-line value.

**Cost.** None.

**Test.** `UndoProcedureIT` runs the command that it reads from the manual.
