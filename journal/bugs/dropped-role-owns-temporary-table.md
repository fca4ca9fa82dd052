# `DROP ROLE` ignored the temporary tables of other sessions

Status: fixed

**Found by** an independent tester (a model), as a lead without a script.

**Symptom.** It succeeded, and left a table without an owner. PostgreSQL gives 2BP01.

**Cause.** Temporary definitions are not in the shared catalog.

**Fix.** A session claims the owners and grantees of its temporary relations, as it does their types. `DROP OWNED` and `REASSIGN OWNED` free those claims, so an operator can
drop a role without ending its sessions, or while their node is down. The claim is on a second ID: a lock of the role's record would make `GRANT` wait for an open load.

**Failed attempt.** Without a wait, `DROP ROLE` right after the owner's disconnection got 2BP01 in 99 of 100 runs, and in 74 on PostgreSQL 18. It now waits up to 500 ms for the claim to be freed, and all 100 runs succeeded.

**Cost.** One more write for a session's first temporary table, unless a built-in role owns it. A refused `DROP ROLE` takes 500 ms. The table stays after `DROP OWNED`, which PostgreSQL would drop.

**Test.** `TemporaryRoleDependencyTest` and `KnownDifferencesTest.ownerOfATemporaryTableCannotBeDropped`.
