# lastval returned another sequence's value after a repeated draw

Status: fixed

**Found by** an independent tester (a model), with `lastval_stale_after_sequence_reset.py`.

**Symptom.** After a reset of a sequence, a confirmed INSERT drew the same value as before, and `lastval` stayed with
another sequence.

**Cause.** A regression of [currval-stale-after-redraw](currval-stale-after-redraw.md), which inferred a statement's
draws by comparing values.

**Fix.** A local statement starts with no sequence values, so what it ends with is exactly what it drew.

**Cost.** None.

**Test.** `SequenceOrderTest.lastvalFollowsAConfirmedDrawOfTheSameValue`.
