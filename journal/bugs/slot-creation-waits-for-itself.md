# A slot's creation waited for its own transaction

Status: fixed

**Found by** an independent tester (a model), with `slot_creation_waits_for_itself.py`.

**Symptom.** `pg_create_logical_replication_slot` never returned after an `UPDATE` of no row, `LOCK TABLE` or `FOR KEY SHARE`.

**Cause.** The creation waits for all holders of a published table's write lock, in a transaction of its own, so deadlock detection saw no cycle.

**Fix.** A transaction that holds such a lock gets 25001, as after a write. Exempting it from the wait was rejected: its later writes could use a plan from before the publication.

**Cost.** PostgreSQL refuses only once the transaction has an ID, so it accepts the first two cases.

**Test.** `SlotIT.creationDoesNotWaitForItsOwnTransaction`, on each node and at both isolation levels.
