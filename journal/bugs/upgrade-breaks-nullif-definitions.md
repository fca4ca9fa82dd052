# An upgrade changed the type of a stored NULLIF without notice

Status: fixed

**Found by** an independent tester (a model): `upgrade_breaks_nullif_definitions.py`.

**Symptom.** A view or generated column of d28f5e9 with `NULLIF(date, timestamp) - date` got 42846 or 42804 after the upgrade, and
`quorate verify` ended with that error without naming the table. In a rolling upgrade, a new such definition failed on older members.

**Cause.** a7031258 gave that `NULLIF` [PostgreSQL's type](implicit-cast-differences.md), at every binding version. `TableVerifier`
let the error of a generated column escape.

**Fix.** Before cluster version 3, a new definition with it gets 0A000. The verifier names the table and continues. The upgrade
steps in the changelog give the cast that keeps the old meaning.

**Cost.** Such a definition needs that manual step. Keeping the old type for stored text was rejected: builds of cluster version 3
have stored the same text with the new type, and nothing tells the two apart.

**Test.** `MigrationTest.generatedColumnThatNoLongerBindsIsReportedAndCanBeDropped` and `ClusterVersionTest`.
