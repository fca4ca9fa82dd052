# A rebuild computed an index with another function than every session

Status: fixed

**Found by** an independent tester (a model), with `rebuild_drops_schema_from_search_path.py`.

**Symptom.** With one function name in two schemas of the database's path, a rebuild stored other keys, and a unique index accepted a duplicate. It came with the
[reduced search path](verify-uses-database-owners-search-path.md).

**Cause.** The reduced path lacked the first schema and kept the second, so the name silently denoted the other function.

**Fix.** A schema that shares the name of a routine, relation or type with an earlier one that was left out or moved is left out too. The name then fails.

**Failed attempts.** None.

**Cost.** Every name in that schema fails then, so the rebuild is refused, and `quorate verify` reports the index. A better overload in a later schema that was left out,
and a built-in function that such a schema shadows, are not noticed.

**Test.** `CodeRoleTest.rebuildNeverCallsAFunctionThatTheDatabasesOwnerShadows`.
