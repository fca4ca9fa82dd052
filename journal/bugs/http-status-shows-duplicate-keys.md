# `/status` showed the duplicate keys of an index without a login

Status: fixed

**Found by** an independent tester (a model), with `http_status_shows_duplicate_keys.py`.

**Symptom.** After an upgrade had found duplicates in a unique index, `upgrade_notices` on the HTTP port quoted up to three keys.

**Cause.** The notices repeated the stored defect, which has each error's detail.

**Fix.** A notice names only the index. `quorate verify`, which needs a superuser, has the defect.

**Cost.** The log no longer has the keys either.

**Test.** `MigrationTest`, in its case of a stale unique index with duplicates.
