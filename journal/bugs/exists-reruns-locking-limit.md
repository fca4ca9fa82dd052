# EXISTS over a locking LIMIT wrote the whole table

Status: fixed

**Found by** an independent tester (a model): `exists_reruns_locking_limit.py`.

**Symptom.** `DELETE ... WHERE EXISTS (SELECT FROM (... LIMIT 2 FOR UPDATE) b WHERE b.id = t.id)` deleted every row, and
PostgreSQL two.

**Cause.** A FROM item with side effects ran again for each outer row, and skipped the rows that the statement had written.

**Fix.** Where PostgreSQL can join the `EXISTS` or `NOT EXISTS`, or hash it, its uncorrelated FROM items are materialized once.
Elsewhere they still run for each row, as they do there.

**Cost.** Such an item is read to its end, so it locks all of its rows.

**Test.** `ScriptTest` with `side-effects.sql`.
