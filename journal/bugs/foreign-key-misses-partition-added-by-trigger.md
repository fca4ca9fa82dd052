# Foreign keys ignored a partition that the statement's trigger had added

Status: fixed

**Found by** an independent tester (a model), with `12-routines/foreign_key_misses_partition_added_by_trigger.sql`.

**Symptom.** A cascade left an orphan, and a check refused a child whose parent existed.

**Cause.** A plan has the referencing and referenced partitions of its own catalog.

**Fix.** After nested DDL, `AddedReferrers` supplies the keys that the plan lacks, and `ForeignKeyEnforcer.getCurrent` compiles checks
and actions in the changed catalog.

**Failed attempts.** The first version compiled a cascade's updater in the new catalog, but its partitions in the statement's, and so
gave 23514.

**Cost.** One comparison for each updated or deleted row.

**Test.** `ScriptTest` with `nested-schema-changes.sql`, recorded from PostgreSQL 15.
