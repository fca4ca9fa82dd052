# The routing simulator runs no parallel plans

Status: open

**Found by** an independent reviewer (a model), as KT4.

**Symptom.** Three seeds hung, and passed when run again, so parallel plans were turned off. The check of sequence order had also been narrowed.

**Cause.** The workers of a parallel query are real threads, for which virtual time does not wait.

**Fix.** In part: [sequence order is checked for all rows again](kb1-sequence-order-behind-inserted-key.md). Parallel plans remain off.

**Cost.** None.

**Test.** None, since this is a gap in a test.
