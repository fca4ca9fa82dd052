# A new built-in type or overload broke stored definitions

Status: fixed

**Found by** an independent tester (a model): `upgrade_shadows_enum_named_trigger.py`, and a lead on `regproc`.

**Symptom.** A check, default or view with a cast to an enum named `trigger` failed after the upgrade, and one with
`'lower'::regproc` got 42725.

**Cause.** Stored text omits the schema `public` and a function's argument types.

**Fix.** At version 3 such an enum precedes the built-in type. The raise to version 5 qualifies its name, and gives an ambiguous
`regproc` constant the signature that it had. From version 4 it does so only if that makes an invalid relation valid, and it
verifies that table's defective indexes again.

**Cost.** None.

**Test.** `Version3UpgradeTest.definitionsKeepAnEnumWithTheNameOfANewType`, `regprocConstantKeepsItsOverload`.
