# A definition with a string of over 20,000,000 characters stopped the cluster

Status: fixed

**Found by** an independent tester (a model): `long_catalog_string_stops_cluster.py`.

**Symptom.** The COMMENT committed, and no other process could load the catalog.

**Cause.** Jackson limits strings when it reads, and not when it writes.

**Fix.** The reader has no such limit, so an affected database opens. A record is limited to 64 MiB before the commit, and is
decoded then.

**Cost.** None.

**Test.** `CatalogMemoryTest.newProcessReadsALongString`.
