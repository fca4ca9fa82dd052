# An update between two timestamps that equal no date skipped its foreign key

Status: fixed

**Found by** an independent tester (a model), by comparison with PostgreSQL 15.

**Symptom**: Under a `NOT VALID` key from `timestamp` to `date`, a row that was not at midnight could take any other such value. PostgreSQL gives 23503.

**Cause**: All such timestamps have one key, and an update compared only the keys.

**Fix**: `ForeignKeyMapping.isSameReference` also compares those timestamps.

**Test**: `foreign-key-types.sql`.
