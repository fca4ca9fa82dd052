# A binary FETCH converted the rows from text

Status: fixed

**Found by** an independent tester (a model): `binary_fetch_goes_through_text.py`.

**Symptom.** Floats were rounded at extra_float_digits = 0, and records and arrays of enums got 0A000.

**Cause.** A cursor's rows are encoded at DECLARE, before any FETCH has chosen a format.

**Fix.** Columns that cannot be converted exactly are buffered in both formats. An older coordinator ignores the request's flag,
and its rows are converted as before.

**Cost.** Such columns take about twice the buffer space.

**Test.** `CursorTest.fetchInTheOtherFormatGivesTheValuesOfAQuery`.
