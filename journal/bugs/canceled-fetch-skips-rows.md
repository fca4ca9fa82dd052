# The FETCH after a canceled one omitted rows

Status: fixed

**Found by** an independent tester (a model), with `canceled_fetch_skips_rows.py`.

**Symptom.** An export from a `WITH HOLD` cursor repeated a FETCH after 57014, and got 293,381 of 300,000 rows with no error.

**Cause.** `BufferedResult` moves its position as it sends rows, and only an error of the query failed the cursor. Drivers discard the rows of a failed statement.

**Fix.** Any read that fails after it has moved the position fails the cursor, and later reads get 55000, as in PostgreSQL.

**Cost.** None measured.

**Test.** `CursorTest.fetchThatIsCanceledAfterSomeRowsFailsItsCursor`.
