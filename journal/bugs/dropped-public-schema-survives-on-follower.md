# A restarted node kept the dropped schema public

Status: fixed

**Found by** an independent tester of the fixes (a model): `dropped_public_schema_survives_on_follower.py`.

**Symptom.** As coordinator it then committed tables that no other node could read.

**Cause.** A regression of [the record-by-record load](large-catalog-prevents-restart.md), never released. It compared the stored
records with the newest cached catalog, which can be the initial one. That has objects but no records, so none counted as deleted.

**Fix.** Such a load starts from the empty catalog.

**Cost.** None.

**Test.** `CatalogStoreTest.storeThatSawTheInitialCatalogForgetsADroppedBuiltInObject`.
