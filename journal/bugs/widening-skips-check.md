# Widening an integer did not validate a check that depends on its width

Status: fixed

**Found by** an independent tester (a model): `widening_skips_check.py`.

**Symptom.** A row violated `length(to_hex(code)) <= 8` after the change to `bigint`.

**Cause.** Checks were validated only after a rewrite.

**Fix.** A check that passes the column to a function or a shift is validated. Comparisons and arithmetic keep their results, and
need no scan.

**Cost.** Writers wait for that scan.

**Test.** `ScriptTest` with `retyped-expressions.sql`.
