# A deferred upsert on a table without a primary key got a needless 40001

Status: fixed

**Found by** an independent tester (a model), with `keyless_upsert_race_gets_40001.py`.

**Symptom.** It failed if another session inserted the key first, although its reply was the same.

**Cause.** A regression of [currval-stale-after-replayed-merge](currval-stale-after-replayed-merge.md): the comparison
of draws counted row IDs, which `currval` cannot show.

**Fix.** It omits them.

**Cost.** None.

**Test.** `SequenceOrderTest.replayMayDrawOtherRowIds`.
