# Five kinds of transaction got 40001 in a failover instead of a replay

Status: fixed

**Found by** an independent tester (a model), with `no_replay_after_unlisted_statement.py`.

**Symptom.** They had run SET LOCAL ROLE, SET CONSTRAINTS, LOCK TABLE, an INSERT of 600 serial keys, or the first
statement of a pipeline.

**Cause.** Only data statements were recorded, with at most 512 volatile values, and a pipeline's first statement was
taken for autocommit.

**Fix.** Those statements and EXPLAIN are recorded, with as many values as fit the record's 256 KB. LOCK TABLE orders
later sequence values as a row lock does. A DO block is still not replayed, because its reply does not show which branch
it took; the docs now list it.

**Cost.** A reply can carry 256 KB of values instead of 8 KB. Not measured.

**Test.** `ReplayCoverageTest`.
