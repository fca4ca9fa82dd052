# A prepared statement uses a later temporary table of the same name

Status: refuted

**Found by** an independent tester (a model): a lead without a script.

**Symptom.** After CREATE TEMP TABLE, a statement that was prepared for a permanent table of that name uses the temporary one.

**Result.** So does PostgreSQL 15 if it is the session's first temporary table. Otherwise it differs: it keeps the permanent table until
something invalidates its cached plan. Another session's ANALYZE of that table, or an unrelated CREATE SCHEMA, made it use the temporary
one too. So its choice depends on timing, and Quorate's is the one that it settles on. Nothing was changed, and docs/compatibility.md lists
the difference.
