# `ATTACH PARTITION` adopted a `NO INHERIT` check

Status: fixed

**Found by** an independent tester (a model), as a lead without a script.

**Symptom.** PostgreSQL gives 42P17 for that, and for a `NOT VALID` one, where Quorate gave 42804.

**Cause.** `isSameCheck` ignored the flag.

**Fix.** Both get 42P17.

**Failed attempts.** None.

**Cost.** None.

**Test.** `ScriptTest` with `partition-transitions.sql`, recorded from PostgreSQL 15.
