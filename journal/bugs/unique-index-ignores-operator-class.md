# A unique index ignored `bpchar_ops`

Status: fixed

**Found by** a developer (a model), in a comparison with PostgreSQL.

**Symptom.** A unique index with that class on a `text` column accepted both 'a' and 'a '.

**Cause.** A B-tree records no class. Only these classes have another equality than the key's type.

**Fix.** 0A000 for a unique key of another type than `char`, and for a partition key.

**Cost.** An earlier index keeps the equality of its type.

**Test.** `SessionValueTest.operatorClassWithAnotherEqualityIsRefused`.
