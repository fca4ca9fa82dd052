# A rolling upgrade stored views that older members cannot bind

Status: fixed

**Found by** an independent tester (a model): `upgrade_stores_recursive_except_view.py`.

**Symptom.** At cluster version 2, an upgraded coordinator accepted a view with a recursive reference inside `EXCEPT` or `INTERSECT`.
On nodes of d28f5e9, that view and every `pg_dump` then got 42P19.

**Cause.** 9bba7971 relaxed a rule of `CteBinding` for every binding version, so `DefinitionCompatibility` saw no difference.

**Fix.** Binding as an earlier version applies the earlier rule, so the definition gets 0A000. To find similar cases, 436 queries and
expressions from the tests that changed since d28f5e9 became views in a mixed cluster, and an older node read each. One more failed,
`SELECT DISTINCT` ordered by an aggregate of a volatile value, and has the same fix in `FunctionBinder`.

**Cost.** Those views wait for cluster version 3.

**Test.** `ClusterVersionTest`.
