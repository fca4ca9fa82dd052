# The parser accepted three forms that PostgreSQL's grammar refuses

Status: fixed

**Found by** `SyntaxDifferentialIT`, with `-Dfuzz.seed=940000 -Dfuzz.count=200000`.

**Symptom.** `SELECT a LIKE b SIMILAR` named its column `similar`, `REVOKE ... FROM NONE` reached the lookup of that role instead of
42939, and `count(DISTINCT VARIADIC a)` was parsed.

**Cause.** The checks were missing.

**Fix.** The first two get PostgreSQL's errors. The third stays, so that seed still reports it: a view can have stored it, and
would become unreadable.

**Cost.** None.

**Test.** `ParserTest.reportsErrors`.
