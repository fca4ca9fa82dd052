# FETCH from a routine's cursor needed USAGE on the schemas of its types

Status: fixed

**Found by** an independent tester (a model), with `routine_cursor_needs_type_schema.sql`.

**Symptom.** 42501 for the cursor of a SECURITY DEFINER function.

**Cause.** The session's query cast texts to each column's type by name.

**Fix.** It names the types by OID, and takes the values without a conversion to text, which would also resolve the name in a `regclass`.

**Cost.** It needs cluster version 5.

**Test.** `RoutineCursorTest.fetchNeedsNoPrivilegeOnTheSchemaOfAType`.
