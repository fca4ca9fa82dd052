# A subscription missed a gap before its first stream

Status: fixed

**Found by** an independent tester (a model), with `slot_gap_before_first_stream_is_ignored`.

**Symptom.** After its slot was created again, it applied later rows without an earlier one.

**Cause.** The stored position was 0 until the first stream, and 0 accepted any slot.

**Fix.** `CREATE SUBSCRIPTION` stores the position of the new or existing slot. A gap before the snapshots of all copies is harmless, and
accepted.

**Cost.** With `create_slot = false`, one more connection. A slot that is advanced on purpose needs a `SKIP`.

**Test.** `PublisherFaultIT.noticesAGapBeforeTheFirstStream`.
