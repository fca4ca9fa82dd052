# A subscription copied a partition twice

Status: fixed

**Found by** an independent tester (a model).

**Symptom.** If one publication sent a partitioned table by its root and another included a partition, a table without a key had each copied row twice. PostgreSQL 15 does the same, and 18 does not.

**Cause.** The list of tables was the union of `pg_publication_tables`, which resolves each publication alone. The stream uses only the topmost relation.

**Fix.** The list omits a table that has a listed ancestor.

**Cost.** One more query for a subscription to several publications.

**Test.** `SubscriptionIT.readsEachRowOnceInThePublishersTimeZone`.
