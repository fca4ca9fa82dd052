# A `refcursor` column stopped the older nodes of a rolling upgrade

Status: fixed

**Found by** an independent tester (a model), with `upgrade_stores_refcursor_column.py`.

**Symptom.** At cluster version 3, such a column made the catalog unreadable for c8213dc3, whose nodes then refused every login.

**Cause.** The gate listed the new types, and lacked this one.

**Fix.** `Version3Types` lists the old ones, so any other is refused. The test over all of `pg_type` also found `int2vector[]` and `oidvector[]`.

**Cost.** None.

**Test.** `ClusterVersionTest.onlyTheTypesOfVersion3CanBeStoredAtVersion3`.
