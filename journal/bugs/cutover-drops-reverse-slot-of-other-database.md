# A cutover dropped the reverse slot of another database

Status: fixed

**Found by** an independent tester (a model), with `cutover_drops_reverse_slot_of_other_database`.

**Symptom.** The first database's source never got 100 rows.

**Cause.** Slot names are cluster-wide, and the leftover of an interrupted cutover was dropped by name alone.

**Fix.** Only slots of the migrated database are dropped, and a migration does not start while that has one. A name that another database
holds gets the database's OID as a suffix; a refusal would come too late, since `--name` cannot change at the cutover. The new slot must
appear in the migrated database, which catches a `--reverse` that leads elsewhere.

**Cost.** None.

**Test.** `MigrateCommandIT.wayBackHasItsOwnSlotAndLaterTablesAndLogsNoPassword`.
