# An interrupted cutover left the way back disabled

Status: fixed

**Found by** an independent tester (a model), with `interrupted_cutover_leaves_reverse_disabled`.

**Symptom.** The advised statements ended the migration, and the source never followed.

**Cause.** The advice omitted the reverse subscription.

**Fix.** It names the statement that enables it, or that drops it if it would send applied changes back. Enabling it before the comparison
was rejected: applying a late write would then copy rows back and forth forever.

**Cost.** None.

**Test.** `MigrateCommandIT.cutoverStartsAgainAfterALateWrite`.
