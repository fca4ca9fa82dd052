# PostgreSQL's dump of a sorted VALUES view did not restore

Status: fixed

**Found by** an independent tester (a model), as a lead without a script.

**Symptom.** `VALUES ... ORDER BY "*VALUES*".column1` got 42P01.

**Cause.** The list had no name in the scope of its `ORDER BY`.

**Fix.** It has PostgreSQL's name. A view that uses it needs cluster version 3.

**Cost.** None.

**Test.** `stored-definitions.sql` in `ScriptTest`, and `ClusterVersionTest`.
