# A locale with its own digits corrupted password verifiers

Status: fixed

**Found by** an independent tester (a model), with `locale_digits_corrupt_password_verifier.py`.

**Symptom.** In `fa_IR`, a node with `QUORATE_PASSWORD` did not start, and `ALTER ROLE ... PASSWORD` locked the role out on every node.

**Cause.** The iteration count, like other numbers, was formatted in the default locale.

**Fix.** Every command sets the root locale first.

**Cost.** None. A password that was stored so must be set again.

**Test.** `LocaleIT.nodeWithAPasswordStartsInALocaleWithItsOwnDigits`.
