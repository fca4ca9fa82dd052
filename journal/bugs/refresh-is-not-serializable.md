# `REFRESH MATERIALIZED VIEW` and `CREATE TABLE AS` could commit a cycle

Status: fixed

**Found by** an independent tester (a model), with `refresh_is_not_serializable.py` and `create_table_as_is_not_serializable.py`.

**Symptom.** A reader saw a later write of the source and not the build, which then committed the earlier rows.

**Cause.** `QueryLoad` waived its reads, so the build was serialized at its snapshot. It became visible only at its commit.

**Fix.** Only the build of a temporary table waives them. [The decision](../builds-beside-writers.md) has the other options.

**Cost.** A serializable build gets 40001 if a source changes before its commit. In autocommit mode it runs again, and from the fifth attempt
delays those writers for at most 2.5 s. One of over 1.5 s beside steady writers needs READ COMMITTED.

**Test.** `QueryLoadOrderTest`, `BusySourceTest`.
