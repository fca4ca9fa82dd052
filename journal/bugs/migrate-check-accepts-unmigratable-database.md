# migrate --check accepted databases that did not migrate

Status: fixed

**Found by** an independent tester (a model).

**Symptom.** In nine cases `--check` passed, and the copy or every cutover failed.

**Cause.** The subscription had an empty search path, and resolved a table as its owner. A refresh lacked its owner's path, and views that the source had emptied. `--check` read no rows, so it missed long index keys, ranges of text under a locale, and generated values that the cluster computes differently.

**Fix.** A table's code has the path of an index build, cut before the first schema that others can write if it runs as a superuser. The subscription's owner resolves the tables of `COPY` and `TRUNCATE`, and such a plan is not cached. A failed refresh is repeated as the owner with that role's path, and emptied views are filled meanwhile. `RowChecks` reports the three kinds of rows.

**Rejected.** A trial copy, and evaluating all of the source's checks: both would run the code of any table's owner in a superuser's session.

**Cost.** `--check` and the first command scan the tables with such an index or partition key. Generated columns are sampled. [Checks](migrate-check-ignores-old-rows.md) were added later.

**Test.** `MigrateCommandIT.writesATableAsItsOwnSessionsDo`, `fillsViewsThatNeedTheirOwnersPathOrAnEmptiedView`, `reportsRowsThatTheClusterWouldRefuseOrChange` and `reportsAPartitionWhoseRowsSortByALocale`.
