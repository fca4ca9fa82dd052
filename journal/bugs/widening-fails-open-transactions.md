# Raising a column's limit gave 40001 to open transactions that had selected it

Status: fixed

**Found by** an independent tester (a model), with `widening_fails_open_transactions.py`.

**Symptom**: A transaction that had run a SELECT on its own node failed at its next write.

**Cause**: The replay compared the whole reply, whose RowDescription has the type modifier.

**Fix**: At cluster version 3, `ReplyDigest` omits type modifiers. A coordinator accepts both forms, so a mixed cluster
behaves as before.

**Cost**: A recorded reply that has a RowDescription is copied once more. Not measured.

**Test**: `OpenTransactionDdlTest`.
