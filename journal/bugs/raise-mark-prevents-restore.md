# PostgreSQL refused the dump of a marked routine

Status: fixed

**Found by** an independent tester (a model): `raise_mark_prevents_restore_by_owner.py`.

**Symptom.** After the raise to version 5, a database's owner could not restore into PostgreSQL any function that a check calls.

**Cause.** The [mark](../cluster-version-5.md#the-raise) was printed as a `SET` clause of an unknown parameter, which needs a superuser.

**Fix.** `proconfig` and `pg_get_functiondef` omit it, and `RESET ALL` keeps it. That alone would make a restored check refuse its rows, so a check
prints an argument whose collation is ignored with `COLLATE "default"`. Indexes and partition keys do not, since queries would no longer match them.

**Cost.** No catalog shows the mark, and [a dump at first lost it](dump-omits-rules-mark.md).

**Test.** `Version5ResultsTest.markIsHiddenAndOutlastsResetAll` and `restoredCheckAcceptsItsRows`.
