# Tests were adapted to the default memory and to deferred locks

Status: refuted

**Found by** an independent reviewer (a model), from the history: KT10.

**Symptom.** `LedgerIT` went from `--memory 1200m` to `1440m`. Tests that hold a row with one UPDATE never meet a
deferred lock.

**Cause.** The heap's share of `--memory` fell to a half, and the default rose so as to keep a heap of 720 MiB. The test
is about that default, and has the same heap as before. At 1200m its load gets the documented error for a transaction
over its limit (270 MiB). A deferred write blocks no one for up to a second by design.

**Fix.** Neither hides a defect. A new test covers the waits of other statements behind a deferred lock.

**Cost.** None.

**Test.** `DeferredLockTest`.
