# Remaining differences of routines and deferred triggers

Status: open

**Found by** the comparison of [leads](../leads/routines.md) with PostgreSQL 15.

**Symptom.** docs/known-issues.md describes each.

**Cause.** The annotation of each test gives it.

**Fix.** None yet. A routine could refuse a declared cursor's name only if the names travelled with each request, or each DECLARE made another one. A
fetched cursor also keeps the fields that a composite type had at OPEN, where PostgreSQL follows a later ALTER TYPE.

**Cost.** None.

**Test.** `RoutineKnownIssuesTest`, which is expected to fail.
