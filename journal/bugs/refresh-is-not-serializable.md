# `REFRESH MATERIALIZED VIEW` and `CREATE TABLE AS` can commit a cycle

Status: open

**Found by** an independent tester (a model), with `refresh_is_not_serializable.py` and `create_table_as_is_not_serializable.py`.

**Symptom.** A reader sees a later write of the source and not the build, which then commits the earlier rows.

**Cause.** `QueryLoad` waives its reads, so the build is serialized at its snapshot. It becomes visible only at its commit.

**Fix.** None yet. Three promises conflict: strict serializability, a build that neither waits for nor fails from its sources' writers, and
readers that never fail. Validating the reads gives up the second. [The reverted fence](../bulk-loads.md#a-long-insert--select) gave up the
third. No new attempt was made.

**Cost.** None.

**Test.** `QueryLoadOrderTest`, which is expected to fail.
