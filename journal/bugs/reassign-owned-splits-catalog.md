# `REASSIGN OWNED` gave the coordinator another catalog than the other nodes

Status: fixed

**Found by** an independent tester (a model), with `reassign_owned_splits_catalog.py`.

**Symptom.** With two databases, the coordinator kept the previous owner of one `public` schema until it restarted.

**Cause.** The statement used one editor for each database. The outer editor published last, and its copy of the catalog, which lacked an
inner edit, was cached under the new stamp.

**Fix.** An editor knows the last edit that its copy has. If another came between, `UncommittedCatalog.addEdit` discards the copy, and the
next reader decodes the stored records. That covers every second editor.

**Rejected.** Reordering the loop of `REASSIGN OWNED`, which would leave the rule to each caller.

**Cost.** Such a statement decodes its changed records once more.

**Test.** `CommitWorkTest`. `TestDatabase` now compares the cached catalog, and a follower's, with a fresh load at the end of every test.
