# One temporary table made a node retain every obsolete catalog

Status: fixed

**Found by** an independent tester (a model): `temporary_table_retains_catalogs.py`.

**Symptom.** As with [cached plans](cached-plans-retain-catalogs.md).

**Cause.** The cache of temporary overlays had the permanent catalog in its key, and not in its weight.

**Fix.** It uses a `CatalogWindow` too.

**Cost.** None.

**Test.** `CatalogMemoryTest.temporaryTableRetainsNoObsoleteCatalog`.
