# A portal read its time values in the time zone of its Execute

Status: fixed

**Found by** a developer (a model), from [the same mistake in cursors](declare-runs-side-effects.md).

**Symptom.** After Bind, SET TIME ZONE and Execute, an INSERT stored another instant for a `timestamptz` without an offset. A cursor that
waits for its first FETCH returned one.

**Cause.** Parameters, and the literals of an unnamed statement, are read where and when the statement runs.

**Fix.** If the zone has changed since Bind or DECLARE, `BoundTimeZone` first gives them the offsets of the earlier zone.

**Cost.** At most one more request, in that case only.

**Test.** `BoundPortalTest.writeKeepsTheTimeZoneOfItsBind` and `CursorTest.parameterOfAPostponedCursorKeepsItsTimeZone`.
