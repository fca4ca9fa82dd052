# In a rolling upgrade, older nodes trust index entries that a newer coordinator computed

Status: fixed

**Found by** a developer (a model), as KB7, and an independent tester (a model), with `upgrade_failover_accepts_duplicate.py`.

**Symptom.** An older follower can miss a row. After a failover back to 0.1.0, a unique index can accept a duplicate or refuse a
free key.

**Cause.** The releases compute different keys for a few functions, and each looks only for its own.

**Fix.** Partial. `PortableExpressions` lists the types, operators and functions whose results are the same in all releases; its
text functions were compared on builds of 0.1.0 and of cluster version 2, for the code points up to 200,000. An upgraded
coordinator now hides every other index from older members when its term starts, instead of only one that already differs. At
version 2 it marks them unverified, under which that release ignores them in queries and checks uniqueness against the rows. At
version 1 it marks the non-unique ones invalid. Two gaps remain. The mark is a background commit, so a write can precede it, by
longer if DDL holds the schema lock. And nothing helps a unique index under 0.1.0: marked invalid, it fails upserts and is still
trusted for uniqueness, as the script shows. Writing both keys would need the old implementation of every function, and refusing
the writes would stop those tables in each upgrade, since an upgraded node always coordinates while the last one restarts. The
migration reports such duplicates afterwards.

**Cost.** Older nodes lose those indexes until they are upgraded. In return, a portable index stays in use throughout an upgrade
from version 2. Not measured.

**Later.** Since [cluster version 4](../cluster-version-4.md), these releases cannot share a cluster with a later one, so the code and the tests for that are deleted.
