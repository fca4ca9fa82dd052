# A subscribed row that moved fired an UPDATE trigger

Status: fixed

**Found by** an independent tester (a model), as a lead.

**Symptom.** A published update that moved a row to another partition of the subscriber fired `BEFORE UPDATE` triggers, which could change or skip it. PostgreSQL 18 fires only those of `DELETE` and `INSERT`.

**Cause.** The subscription used the path of an SQL `UPDATE`, which routes the row after its triggers.

**Fix.** It routes the published row first.

**Cost.** None measured.

**Test.** `SubscriptionIT.moveToAnotherPartitionFiresNoUpdateTrigger`.
