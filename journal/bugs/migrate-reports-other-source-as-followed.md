# `quorate migrate` reported that it followed another source

Status: fixed

**Found by** an independent tester (a model), with `migrate_reports_other_source_as_followed`.

**Symptom.** After a rehearsal, it exited with 0 for a database of which it had no row.

**Cause.** Subscriptions and slots were matched by name, and positions are server-wide.

**Fix.** The state records the source's system identifier and database OID, and the slot must belong to that database.

**Cost.** None.

**Test.** `MigrateCommandIT.refusesAnotherSourceAndOpenWriters`.
