# Concurrent transactions could together exceed the catalog's limit

Status: fixed

**Found by** an independent tester (a model), as a lead without a script.

**Symptom.** Each could fill the remaining space.

**Cause.** Each statement counted only its own and the committed changes.

**Fix.** `CatalogStore.prepareCommit` checks the merged catalog of a transaction that has grown it.

**Cost.** `COMMIT` can get 54000.

**Test.** `CatalogStoreTest`.
