# Binary input accepted an `xid8` that text input refuses

Status: fixed

**Found by** an independent tester (a model).

**Symptom.** Binary `COPY` accepted an `xid8` of 2^63 or more, whose round trip through text then failed.

**Cause.** An `xid8` is a signed long, and only text input checked its range.

**Fix.** Binary input gives the same 22003. PostgreSQL accepts both forms up to 2^64 - 1; no transaction ID is that large.

**Cost.** None.

**Test.** `DataTypeTest.binaryXid8HasTheRangeOfItsText`.
