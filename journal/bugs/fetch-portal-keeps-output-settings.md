# A partly read `FETCH` portal ignored a later `SET TimeZone`

Status: fixed

**Found by** an independent tester (a model), as a lead without a script.

**Symptom.** After an Execute of `FETCH ALL` with a row limit, the remaining rows kept the time zone of that Execute. PostgreSQL 15 uses
the new one.

**Cause.** The portal's `RowReformatter` had no column types, so [it changed no value](buffered-rows-keep-output-settings.md).

**Fix.** It gets the columns of the cursor that the `FETCH` reads.

**Cost.** A conversion of each such value after a change of the settings; not measured.

**Test.** `CursorTest.partlyReadFetchUsesTheOutputSettingsOfItsExecute`.
