# `ON COMMIT DROP` also dropped a temporary table that used the row type

Status: fixed

**Found by** an independent tester (a model), as a lead without a script.

**Symptom.** The other table was gone with its rows. PostgreSQL drops only the column.

**Cause.** The overlay removes each table that lacks a type.

**Fix.** The definitions for after the commit omit the column. If an index, a constraint or a generated column uses it, the DDL gets 0A000.

**Cost.** That refusal.

**Test.** `RoutineIndexTest`.
