# A time without colons was refused before a negative offset

Status: fixed

**Found by** the authors (models): KB15.

**Symptom.** `'040506-08'::timetz` and `'2024-01'::time` got 22007.

**Cause.** The hyphen was taken for a date's.

**Fix.** A single hyphen begins an offset. `to_char(0, '.999')` already agreed with PostgreSQL, and so did the
`initcap(convert_from(...))` of KU12 in one trial. `'1day2h'::interval` and `trunc('1')`, which PostgreSQL refuses, are still
accepted with their evident meaning: released checks, defaults and views can contain them, and refusing them would make those
tables unwritable.

**Cost.** None.

**Test.** `input-forms.sql`.
