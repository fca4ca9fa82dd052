# Renaming a label also changed equal text in a default

Status: fixed

**Found by** an independent tester (a model): `label_rename_rewrites_text_in_default.py`.

**Symptom.** Later inserts stored another value.

**Cause.** The rename rewrote every equal string literal of the default.

**Fix.** It binds the default, and rewrites only the literals of the enum type.

**Cost.** None.

**Test.** `ScriptTest` with `retyped-expressions.sql`.
