# A node could not restart once the catalog was over half of its heap

Status: fixed

**Found by** an independent tester (a model): `large_catalog_prevents_restart.py`.

**Symptom.** After 70 comments of 8 MB, a restarted node ran out of memory.

**Cause.** The catalog had no limit, and a load kept every encoded record beside the decoded ones, once for each statement that
loaded.

**Fix.** DDL that grows the catalog past an eighth of the coordinator's heap gets 54000. A load decodes record by record, keeps
only a digest of each, and runs alone once it passes 256 KiB.

**Cost.** A SHA-256 of each record that is written or loaded; not measured. At `--memory 2g` the limit is 128 MiB.

**Test.** `LargeCatalogIT`.
