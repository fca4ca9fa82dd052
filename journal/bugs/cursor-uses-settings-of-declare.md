# An unread cursor used the settings of its DECLARE

Status: fixed

**Found by** a developer (a model), from [the same mistake in portals](early-start-uses-settings-of-bind.md).

**Symptom.** A change of the role or the time zone between DECLARE and the first FETCH did not affect the rows, as it does in PostgreSQL.

**Cause.** A cursor computes its rows at DECLARE.

**Fix.** If the settings have changed, the first FETCH runs a query without side effects again, with the privileges, search path and
parameter values of its DECLARE. Unlike the [reverted postponement](declare-runs-side-effects.md), it still runs at DECLARE, and those reads
keep a serializable snapshot from passing a change of its rows or tables. READ COMMITTED, WITH HOLD, and a write or SAVEPOINT since DECLARE
could give the second run other rows, so such a cursor keeps its first. Those cases [remain open](kl11-row-limit-runs-later-rows.md).

**Cost.** Such a query runs twice. Until a cursor's first FETCH or its transaction's next write, pipelines are not forwarded in batches.
Not measured.

**Test.** `CursorTest.rowsUseTheSettingsOfTheirFirstFetch`, `changedSettingShowsNoLaterWrite` and `changedSettingShowsNoLaterSchemaChange`.
