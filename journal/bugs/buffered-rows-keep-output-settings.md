# Buffered rows kept the output settings of their computation

Status: fixed

**Found by** a developer (a model), as a part of [KL11](kl11-row-limit-runs-later-rows.md).

**Symptom.** A partly read cursor or portal, or a cursor WITH HOLD, ignored a later change of `TimeZone`, `IntervalStyle` or
`extra_float_digits` in the text of its values.

**Cause.** Rows are buffered as DataRow messages. PostgreSQL runs the output functions when it sends a row.

**Fix.** If one of these settings has changed, `RowReformatter` parses and formats each `timestamptz`, interval and float again, in arrays
too. Of 218 comparisons with PostgreSQL 15, each on the coordinator and on a follower, 217 agree. They cover both isolation levels,
READ ONLY, savepoints, SCROLL, WITH HOLD, both formats and own writes. pgjdbc with a fetch size agrees too.

A value keeps its text if it is within a record, if it is a portal's float that was already rounded, if it is a `timestamptz` within a day
of that type's limits, or if the client has never had its statement described. Those cases and the settings that expressions read
[remain open](kl11-row-limit-runs-later-rows.md).

**Failed attempts.** Formatting every buffered row rounded a float before its conversion for a binary FETCH. Parsing without a fallback
gave 22008 at the limits of `timestamptz`. The comparison found both before the change landed.

**Cost.** One comparison of settings for each buffered row, and a conversion on the event loop after a change. Not measured.

**Test.** `CursorTest.rowsUseTheSettingsOfTheirFetch`, `heldCursorUsesTheOutputSettingsOfItsFetch` and
`partlyReadPortalUsesTheOutputSettingsOfItsExecute`. `binaryFetchIgnoresExtraFloatDigits` and
`timestampAtItsLimitSurvivesAChangeOfTheTimeZone` cover the failed attempts.
