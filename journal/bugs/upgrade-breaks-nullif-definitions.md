# An upgrade changes the type of a stored NULLIF

Status: fixed

**Found by** an independent tester (a model): `upgrade_breaks_nullif_definitions.py`.

**Symptom.** A view or generated column of d28f5e9 with `NULLIF(date, timestamp) - date` got 42846 or 42804 after the upgrade, and
`quorate verify` ended with that error without naming the table. In a rolling upgrade, a new such definition failed on older members.

**Cause.** a7031258 gave that `NULLIF` [PostgreSQL's type](implicit-cast-differences.md), at every binding version. `TableVerifier`
let the error of a generated column escape.

**Fix.** That `NULLIF` keeps the released type until cluster version 3, so all members agree during the upgrade. The transaction that raises
the version casts its first argument in each view, default, generated column, check and index (`NullIfMigration`). Until then a new
definition with it gets 0A000, a temporary one too. The verifier names a table that no longer binds, and continues. Keeping the old type
for all stored text was rejected: builds of cluster version 3 have stored the same text with the new type.

**Cost.** An `ON CONFLICT` target or a query needs the same cast to match a migrated index. No migration reaches a temporary table that an
earlier release created, or a cluster that an earlier build raised to version 3, where the text is ambiguous.

**Test.** `MigrationTest.generatedNullIfKeepsItsTypeThroughAnUpgrade`, `nullIfOfAViewKeepsItsTypeThroughAnUpgrade` and
`generatedColumnThatNoLongerBindsIsReportedAndCanBeDropped`, and `ClusterVersionTest`. In rolling upgrades of three nodes from 7f379ee and
from d28f5e9, every node wrote and read such definitions with equal results after each step.
