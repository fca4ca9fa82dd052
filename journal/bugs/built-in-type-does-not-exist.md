# `COMMENT ON TYPE int4` said that the type does not exist

Status: fixed

**Found by** an independent tester (a model), as a lead without a script.

**Symptom.** It got 42704. PostgreSQL accepts it.

**Cause.** `ObjectLookup` finds only stored types.

**Fix.** A change of a built-in type gets 0A000.

**Cost.** None.

**Test.** `KnownDifferencesTest.commentOnABuiltInTypeIsUnsupported`.
