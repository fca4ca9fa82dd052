# Cached plans retained every obsolete catalog

Status: fixed

**Found by** an independent tester (a model): `cached_plans_retain_catalogs.py`.

**Symptom.** Repeated TRUNCATE beside queries with varying text ended three nodes with OutOfMemoryError.

**Cause.** A plan refers to its catalog, which was not in its weight. The 64 recent catalogs were limited by count alone, which is
the same mistake.

**Fix.** `CatalogWindow` lets a cache refer to three catalogs, and the plans of any other are evicted. `RecentCatalogs` is also
limited by the size of the changes. A plan's weight includes its session's temporary definitions.

**Cost.** A transaction on an older catalog may plan again; not measured.

**Test.** `CatalogMemoryTest.cachedPlanRetainsNoObsoleteCatalog` and `fewVersionsOfALargeDefinitionAreRetained`.
