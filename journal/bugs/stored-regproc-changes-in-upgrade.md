# A stored regproc names another function after an upgrade

Status: fixed

**Found by** an independent tester (a model), as a lead without a script.

**Symptom.** A `regproc` column that held `now` in 0.1.0 showed `position` after the upgrade. That name has overloads, so its dump did not restore.

**Cause.** `Procedures` derives a function's OID from its index in the registry, and a new function shifts the later ones. It also prints a
`regprocedure` without the argument types that its input needs.

**Fix.** None. Released builds have used different numberings, and a row does not record which one wrote it, so no fixed numbering or migration
is right for all existing data. The changelog says to change such columns to `text` before the upgrade.

**Later.** [Cluster version 4](../cluster-version-4.md) fixes the OIDs, translates older values and prints argument types. Tests: `FunctionOidMigrationTest`, `ClusterVersionTest`.
