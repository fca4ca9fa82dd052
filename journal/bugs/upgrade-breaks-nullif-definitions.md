# An upgrade changes the type of a stored NULLIF

Status: open

**Found by** an independent tester (a model): `upgrade_breaks_nullif_definitions.py`.

**Symptom.** A view or generated column of d28f5e9 with `NULLIF(date, timestamp) - date` got 42846 or 42804 after the upgrade, and
`quorate verify` ended with that error without naming the table. In a rolling upgrade, a new such definition failed on older members.

**Cause.** a7031258 gave that `NULLIF` [PostgreSQL's type](implicit-cast-differences.md), at every binding version. `TableVerifier`
let the error of a generated column escape.

**Fix.** Partial. Before cluster version 3, a new definition with it gets 0A000. The verifier names the table and continues. The upgrade
steps in the changelog give the cast that keeps the old meaning.

**Cost.** Without that step, the definition still fails. Keeping the old type for all stored text was rejected: builds of cluster
version 3 have stored the same text with the new type. Adding the cast when the cluster version rises was not tried: it would rewrite
views, indexes and generated columns in a commit that cannot be undone, for a rare expression.

**Test.** `MigrationTest.generatedColumnThatNoLongerBindsIsReportedAndCanBeDropped` and `ClusterVersionTest`.
`MigrationTest.generatedNullIfKeepsItsTypeThroughAnUpgrade` is expected to fail.
