# A unique index accepted the duplicate of a row that was uncommitted at the raise

Status: fixed

**Found by** an independent tester (a model): `raise_lets_unique_index_accept_duplicate.py`.

**Symptom.** A transaction wrote a row before the cluster version was raised, and committed after it. Another then wrote the same
value, and both committed.

**Cause.** The row had the entry of the earlier version, and the scan for rows without an entry sees only committed rows.

**Fix.** The raise marks each table whose unique or exclusion index it makes unverified. The coordinator then fails the commit of
every transaction that has written the table, with 40001. The raise also marks the definition of each table that it repairs, so
that a local transaction cannot commit earlier results. Rejected: scanning only after the earlier writers have ended misses a
duplicate that is written first; waiting for them blocks all writers or the raise behind one idle session; computing the next
version's key in advance cannot cover the statements in a routine, which read the real catalog.

**Cost.** Those transactions fail once, also at READ COMMITTED. Each commit tests whether one set is empty.

**Test.** `Version3UpgradeTest.uniqueIndexRefusesTheDuplicateOfARowFromBeforeTheRaise`. The expected-failure test had assumed
that the first commit succeeds, and covered one order of the two commits. This one covers both orders at two isolation levels,
and requires the 40001 that the script accepts.
