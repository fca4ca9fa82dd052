# The source could not apply the updates of the way back

Status: fixed

**Found by** an independent tester (a model), with `reverse_subscription_cannot_apply_updates`.

**Symptom.** A keyless table with a `json` column stopped the reverse subscription.

**Cause.** Nothing checked what PostgreSQL needs as a subscriber.

**Fix.** `ReverseReplication.findObstacles` runs before the cutover. It asks PostgreSQL whether the row type has an equality, and names
forced row-level security from version 16.

**Cost.** None.

**Test.** `MigrateCommandIT.namesWhatPostgresCannotPublishOrApply`.
