# Each function call of a migration read the whole catalog

Status: fixed

**Found by** an independent tester (a model), with `function_call_rereads_catalog_log.py`.

**Symptom.** In a READ COMMITTED transaction that had changed the schema, another session's DDL made 20,000 nested calls take over 30 s instead of 1.3 s.

**Cause.** Nested statements alternate between their caller's commit and the newest. `UncommittedCatalog` cached one catalog, and the change log leads only
forward, so each step back searched the whole log and then read every record.

**Fix.** It caches a catalog for each of the last 8 stamps that it has used.

**Failed attempts.** The first test counted the reads of the stamp too, and so failed with the fix.

**Cost.** Up to 8 catalogs for such a transaction, which share their unchanged objects.

**Test.** `UncommittedCatalogTest`: 200 calls made 199 full reads before, and fewer than 20 now.
