# COPY with a condition on a generated column skipped every row

Status: fixed

**Found by** an independent tester (a model): `copy_where_generated_column_drops_rows.py`.

**Symptom.** It reported `COPY 0`.

**Cause.** The condition runs before generated columns are computed.

**Fix.** It gets PostgreSQL's 42P10, also for a whole row.

**Cost.** None.

**Test.** `CopyTest.conditionCannotReadAGeneratedColumn`.
