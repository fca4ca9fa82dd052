# DDL in a mixed cluster stored operators that older members cannot bind

Status: fixed

**Found by** the authors (models), as a gap of [the check of names](upgrade-stores-unreadable-definition.md), and an independent
tester (a model): `upgrade_stores_json_distinct_from_null.py`.

**Symptom.** After a failover to an older node, a `CHECK` with `LIKE` on `bytea`, or with `IS DISTINCT FROM NULL` on `json`,
failed each write.

**Cause.** The check saw only names and argument counts, and only at version 1.

**Fix.** `DefinitionCompatibility` also binds each changed definition without what the cluster's version lacks, and gives 0A000 if
only that fails. The list of overloads is the difference between the registries of the builds.

**Cost.** Up to two more bindings for each new definition, below cluster version 3.

**Test.** `ClusterVersionTest`.
