# The raise to version 4 broke views that combine whole rows

Status: fixed

**Found by** an independent tester (a model): `upgrade_breaks_whole_row_views.py`.

**Symptom.** A field of the union of two tables' rows got 42703, and a recursive query with a row 42804.

**Cause.** From version 4 a whole row has its table's type, and two such types unite to a record without fields.

**Fix.** The raise to version 5 binds every view. If one is invalid, `AnonymousRows` puts a subquery around each relation whose
whole row it uses, and the result is stored if it is valid. That also repairs a cluster that has reached version 4.

**Cost.** The raise binds each view of the database `quorate` under the schema lock.

**Test.** `Version3UpgradeTest.viewKeepsItsResultAndItsDumpRestores`, `viewsThatVersion4HasBrokenAreRepaired`.
