# `VALUES` accepted `FOR UPDATE OF "*VALUES*"`

Status: fixed

**Found by** an independent tester (a model), as a lead without a script.

**Symptom.** The statement succeeded. PostgreSQL 15 gives 0A000.

**Cause.** The [name for sort keys](sorted-values-view-does-not-restore.md) resolved in the locking clause too.

**Fix.** A locking clause with `OF` gets 0A000 on `VALUES`. One without `OF` is still ignored, since a view of an earlier release can have it.

**Cost.** None.

**Later.** [Cluster version 4](../cluster-version-4.md) refuses the clause without `OF` too. Tests: `stored-definitions.sql`, `Version4MigrationTest`.
