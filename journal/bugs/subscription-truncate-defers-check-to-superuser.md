# A deferred check ran the table owner's function as the subscription's owner

Status: fixed

**Found by** an independent tester (a model), with `subscription_truncate_defers_check_to_superuser.py`.

**Symptom.** A trigger on a replicated `TRUNCATE` left a deferred exclusion check, whose function the commit ran as the superuser.

**Cause.** `DeferredChecks` computed the keys of an index as the role that commits.

**Fix.** It computes the expressions of an index as the table's owner, in a restricted operation, if the role that commits can act as that owner.

**Failed attempts.** The first fix did so for every role. Any role with `INSERT` could then run the owner's function as the owner, under a
search path of its own choice. `CodeRoleTest.ownersCodeIgnoresTheSearchPathOfAnotherRole` has that case.

**Cost.** The error of such a check has no DETAIL under `FORCE ROW LEVEL SECURITY`.

**Test.** `CodeRoleTest.deferredCheckRunsAsTheOwnerOfItsIndex`.
