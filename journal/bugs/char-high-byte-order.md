# A `"char"` above 127 sorts before the lowercase letters

Status: open

**Found by** an independent tester (a model), with `char_high_byte_order.sql`.

**Symptom.** `'a'::"char" < '\200'::"char"` is false, and true in PostgreSQL.

**Cause.** The value is held as its escaped text, which begins with a backslash, and is compared as text.

**Fix.** None was attempted. Primary keys, index entries and range partitions are stored in that order, so another one needs a rewrite of those tables.

**Cost.** None.

**Test.** `KnownDifferencesTest.highByteOfCharFollowsTheAsciiCharacters` is expected to fail.
