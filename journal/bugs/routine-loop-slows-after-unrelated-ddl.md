# A routine's loop became slow after another session's schema change

Status: fixed

**Found by** an independent tester (a model), as a regression of [the fix for a missed table](routine-expression-misses-new-table.md).

**Symptom.** At READ COMMITTED, 1,000,000 additions took 11.8 s instead of 0.18 s once an unrelated `CREATE TABLE` had committed during the call.

**Cause.** Each expression ran as a statement at the new schema, and its conversion read the catalog at the old one. `CatalogStore` cached one version,
so each read evicted the other's, and that of the node's other sessions.

**Fix.** The routine moves to the newer catalog after each statement, and again evaluates its expressions inline, except those that name a user's
routine or type. A reader of an older schema has a cache entry of its own. Schema versions are transaction IDs, which have no commit order, so the
order comes from the indexes of the stamps in the change log. In two runs on a busy host, the loop took 0.26 s and 0.52 s.

**Cost.** A node can retain one more catalog until its next schema change. A loop that runs no statement keeps its catalog.

**Test.** `CatalogStoreTest.readersOfOlderSchemasDoNotEvictTheNewestCatalog`. No test measures the loop.
