# Most logins with a default role never completed

Status: fixed

**Found by** an independent tester (a model): `login_with_default_role_hangs.py`.

**Symptom.** The client never got ReadyForQuery.

**Cause.** `is_superuser` of another role needs a read, and the only flush came before its result.

**Fix.** The first ReadyForQuery is an ordinary step of the session.

**Cost.** None.

**Test.** `StartupRoleTest`.
