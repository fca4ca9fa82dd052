# A star in VALUES was one record

Status: fixed

**Found by** an independent tester (a model).

**Symptom.** `MERGE ... INSERT VALUES (s.*)` stored the row's text in the first column, and NULL in the others.

**Cause.** Only select lists and `ROW` expanded a star. The parser counted the fields of `SET (a, b) = ROW(s.*)`.

**Fix.** `VALUES` and `SET` expand it too. A stored view keeps the whole row: the upgrade writes `COALESCE(t.*)`,
since a cast to `record` fails if `t` is a scalar function.

**Test.** `star-expansion.sql`, `Version4MigrationTest`.
