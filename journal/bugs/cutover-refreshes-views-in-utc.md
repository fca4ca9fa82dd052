# The cutover filled materialized views in UTC

Status: fixed

**Found by** an independent tester (a model), with `cutover_refreshes_views_in_utc`.

**Symptom.** A daily total had another day than in the source. With an empty `search_path`, a view's function could also fail.

**Cause.** The refresh used the session of the comparison.

**Fix.** It has its own session, with the database's settings. All views are emptied first, so that a repeated cutover also fills them in
the order of their dependencies. Settings of `ALTER ROLE ALL` are now copied.

**Cost.** A `TimeZone` of `postgresql.conf` is still not copied: the driver's startup message hides it.

**Test.** `MigrateCommandIT.copiesRowsThatDefinitionsWouldRefuseOrRepeat`.
