# `EXECUTE` passed an argument of a user-defined type as text

Status: fixed

**Found by** an independent tester (a model), with `execute_passes_user_type_as_text.sql`.

**Symptom.** With `DateStyle` SQL in Asia/Kolkata, an instant in a composite argument was stored 3.5 hours late. Fields got no
assignment casts.

**Cause.** The session knows only the built-in types, so it printed other arguments with their own type and parsed the text again.

**Fix.** `ArgumentCasts` assigns the argument to the type with the parameter's OID, and the value travels in binary. It needs
cluster version 5, since the coordinator binds it.

**Rejected.** A cast by name truncates strings, also inside rows and arrays, and needs `USAGE` on the schema.

**Cost.** One read of the local catalog for such an `EXECUTE`. Before version 5 that is a quorum read, and the bug remains.

**Test.** `DomainValueTest.parameterIsAssignedToItsType`, `argumentDoesNotPassThroughItsText`.
