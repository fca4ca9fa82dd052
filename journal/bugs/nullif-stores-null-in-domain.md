# `NULLIF` stored a null in a `NOT NULL` domain

Status: fixed

**Found by** an independent tester (a model), with `nullif_stores_null_in_domain.sql`.

**Symptom.** `SET currency = NULLIF(currency, '')` succeeded, and the table's dump did not restore.

**Cause.** The call had the domain of its first operand, so the assignment added no check.

**Fix.** It has the base type, as in PostgreSQL. [Definitions keep the domain](upgrade-changes-stored-nullif.md).

**Cost.** None.

**Test.** `DomainValueTest.nullIfHasBaseType`.
