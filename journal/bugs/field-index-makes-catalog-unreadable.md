# Dropping the enum of a column indexed as (table).column made the database unreadable

Status: fixed

**Found by** an independent tester (a model): `field_index_makes_catalog_unreadable.py`.

**Symptom.** As in [the view's case](dropped-enum-makes-catalog-unreadable.md).

**Cause.** The search for an expression's columns saw only plain references, so the index outlived its column and its key's type.

**Fix.** `RowReferences` is the one place that knows how an expression names columns. It stores `(t).c` as `c` and expands
`ROW(t.*)`, as PostgreSQL does, and reads older text by the same rule. Index keys' types count as dependencies.

**Cost.** None.

**Test.** `DependencyTest.enumIsDroppedWithItsDependents`.
