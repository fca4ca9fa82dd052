# migrate --check accepted a check that old rows fail

Status: fixed

**Found by** an independent tester (a model).

**Symptom.** `--check` passed, and the copy got 23514, as for `CHECK (due >= now())`.

**Cause.** The copy evaluates each check again, now, in the database's time zone and with text in the order of code points.

**Fix.** The source finds the rows that fail so, and the cluster confirms one, so that no difference between `"C"` and the cluster's character classes gives a false finding. Only checks with built-in types and functions that are immutable or concern time are evaluated, since the session is a superuser's.

**Cost.** One scan of the source's table for each check that orders text or depends on time. A domain's check, and one with a user's function or type, is still found only by the copy.

**Test.** `MigrateCommandIT.reportsACheckThatOldRowsFail` and `reportsAPartitionWhoseRowsSortByALocale`. `reportsADomainCheckThatOldRowsFail` is expected to fail.
