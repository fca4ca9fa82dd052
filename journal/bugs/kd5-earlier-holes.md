# An upgrade from 0.1.0 does not close its privilege holes by itself

Status: open

**Found by** a developer (a model), as KD5.

**Symptom.** An earlier `REVOKE` from an owner, `PASSWORD NULL` of the first role or `ENABLE ROW LEVEL SECURITY` has no effect
until it is repeated. Earlier idempotency keys count for every role.

**Cause.** They left no trace. On a build of 0.1.0, `relacl` is still NULL after the `REVOKE`, and enabling row security is an
error. A removed password is stored like one that was never set, and a key has no role.

**Fix.** No migration is possible. Assuming the statements would lock owners and the administrator out, and assigning a key to one
role would let another commit twice. The same hole was open during an upgrade, through an upgraded node: `REVOKE` and `PASSWORD
NULL` now get 0A000 there while the coordinator is of that release.

**Cost.** In that state every `REVOKE` of a privilege is refused, since only the coordinator can tell who the owner is.

**Later.** Since [cluster version 4](../cluster-version-4.md) that release cannot share a cluster with a later one, so the refusal is deleted.

**Test.** `IdempotencyKeysTest.keyFromBeforeTheUpgradeCountsForEveryRole`.
