# Remaining differences of routines and deferred triggers

Status: open

**Found by** the comparison of [leads](../leads/routines.md) with PostgreSQL 15.

**Symptom.** docs/known-issues.md describes each.

**Cause.** The annotation of each test gives it.

**Fix.** None yet for the others than [cursor names](routine-reuses-declared-cursor-name.md) and [the order of deferred checks](deferred-triggers-precede-checks.md). A
fetched cursor also keeps the fields that a composite type had at OPEN, where PostgreSQL follows a later ALTER TYPE.

**Cost.** None.

**Test.** `RoutineKnownIssuesTest`, which is expected to fail.
