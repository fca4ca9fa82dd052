# set_config under a row limit reported success and set nothing

Status: fixed

**Found by** an independent tester (a model), with `row_limit_discards_set_config.py`.

**Symptom.** After asyncpg's `fetchval` of `set_config('search_path', ...)`, writes went to the previous schema. Closing
a running portal lost its settings too, and both lost their notices.

**Cause.** The row limit ends a query with an exception, which `SqlEngine.execute` took for a failure.

**Fix.** The engine knows `StatementStoppedException` as a success: it keeps the settings and sends the notices.

**Cost.** None.

**Test.** `RowLimitEffectsTest.settingIsKept`, `settingIsKeptWhenARunningPortalIsClosed` and `noticeIsSent`.
