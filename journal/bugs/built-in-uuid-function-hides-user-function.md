# The built-in `uuid_generate_v4` hid a user's

Status: fixed

**Found by** a developer (a model), in a comparison with PostgreSQL.

**Symptom.** A call or a default gave a random UUID instead of the result of the user's function of that name.

**Cause.** The function is in `pg_catalog`, which the search path has first. PostgreSQL has none there.

**Fix.** A visible routine of that name without parameters takes precedence.

**Cost.** An earlier definition stays bound to the built-in function.

**Test.** `SessionValueTest.functionOfAUserReplacesTheBuiltInUuidFunction`.
