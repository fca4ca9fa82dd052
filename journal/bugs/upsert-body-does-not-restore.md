# A `BEGIN ATOMIC` body with an upsert did not restore

Status: fixed

**Found by** an independent tester (a model), with `upsert_body_does_not_restore.py`.

**Symptom.** `CREATE FUNCTION` failed, since a dump creates keys and triggers after functions.

**Cause.** Binding a body inferred the arbiter of `ON CONFLICT`, and rewrote a write to a view.

**Fix.** `Binder.ignoreWriteMechanisms` omits both, in name resolution and in the checks of schema changes. With
`check_function_bodies` on, creation still plans the body.

**Cost.** As in PostgreSQL, such a key or trigger can be dropped, and the call then fails.

**Test.** `DumpStatementTest.bodyPrecedesItsArbiterAndItsTrigger`.
