# A dump did not restore a body that uses another role's view

Status: fixed

**Found by** an independent tester (a model): `dump_fails_on_body_over_owned_view.py`.

**Symptom.** `CREATE FUNCTION` got 42501, since a dump has the grants of the view's owner last.

**Cause.** The check of the body bound the view with its owner's privileges.

**Fix.** A binding that never runs uses the superuser's for views. A call still checks the owner's.

**Cost.** None.

**Test.** `DumpStatementTest.bodyPrecedesTheGrantsOfAViewsOwner`.
