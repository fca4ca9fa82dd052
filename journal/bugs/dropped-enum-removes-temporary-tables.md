# Dropping an enum removed all temporary tables of another session

Status: fixed

**Found by** the authors (models): the first half of KA5.

**Symptom.** A plain `DROP TYPE` succeeded, and even the tables that did not use the type vanished.

**Cause.** Temporary definitions are session state, which other sessions cannot see.

**Fix.** A temporary table claims the enums of its columns and keys, as it claims its storage, from cluster version 3. `DROP TYPE`
waits for an uncommitted claim and gets 2BP01. With CASCADE, only the tables that use the type go; PostgreSQL would drop just
their columns.

**Cost.** `DROP TYPE` scans the claims.

**Test.** `TemporaryTableTest.anotherSessionDropsTheEnumOfATableOnlyWithCascade`, which replaces a test that expected the loss,
and `dropOfAnEnumWaitsForAnUncommittedTable`.
