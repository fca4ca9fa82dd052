# A held cursor printed a row's timestamps in the time zone of its commit

Status: fixed

**Found by** an independent tester (a model), as a lead without a script.

**Symptom.** After `SET TIME ZONE`, `FETCH` had the new zone for a `timestamptz` and the old one inside a composite value.

**Cause.** `RowReformatter` knew only the built-in types.

**Fix.** It finds the others in the applied catalog, and the fields of an anonymous row in its binary format. An array of anonymous rows, and a
row nested in one, keep their text.

**Cost.** None until a setting changes.

**Test.** `SessionValueTest.rowOfAHeldCursorHasTheTimeZoneOfItsFetch`.
