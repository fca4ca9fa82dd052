# One deep CHECK made every rename fail

Status: fixed

**Found by** an independent tester (a model): `deep_check_breaks_every_rename.py`.

**Symptom.** Renaming an unrelated table got 54001.

**Cause.** A rename parsed and rewrote all stored text, with more stack than its creation had needed.

**Fix.** It reads only the relations whose text contains the old or the new name.

**Cost.** None.

**Test.** `DependencyTest.renameDoesNotReadUnrelatedExpressions`.
