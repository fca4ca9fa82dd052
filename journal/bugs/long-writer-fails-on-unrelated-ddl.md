# A long writer got 40001 after writes to unrelated key ranges

Status: fixed

**Found by** an independent tester (a model), with `long_writer_fails_on_unrelated_ddl.py`.

**Symptom**: `COMMIT` failed after other sessions had created 30 tables and written much to a third.

**Cause**: `PrunedWrites` kept one slot for each prefix modulo 16,384, so the catalog's change log collided with the
first tables, and tables with each other.

**Fix**: It keeps an exact map. Beyond 100,000 prefixes in a term the map is cleared, which fails the writers that are
older than the history at that moment.

**Cost**: A hash map update for each run of one prefix in a pruned commit. Not measured.

**Test**: `LostHistoryTest.commitsIfAPrunedCommitWroteAPrefixWithTheSameLowBits`.
