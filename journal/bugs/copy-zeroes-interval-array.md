# COPY stored zero for a bare number in an interval array

Status: fixed

**Found by** an independent tester (a model), with `copy_zeroes_interval_array.py`.

**Symptom**: `{5}` became `{00:00:00}` in an `interval minute[]`.

**Cause**: `ArrayFormat` parsed the elements without the type modifier, as seconds, which the modifier then truncated.

**Fix**: It passes the modifier to the element type. A literal or cast still does not, as in PostgreSQL.

**Cost**: None.

**Test**: `CopyTest.intervalArrayElementsTakeTheUnitOfTheirColumn`.
