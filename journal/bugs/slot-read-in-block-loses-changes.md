# A slot's changes were lost if reading them began a transaction block

Status: fixed

**Found by** an independent tester (a model), with `slot_read_in_block_loses_changes.py`.

**Symptom.** With over 256 KB of changes, `pg_logical_slot_get_binary_changes` got 40001 after it had advanced the slot.

**Cause.** An administrative call at the start of a block runs in a transaction of its own, which was rolled back at the first reply, even
an intermediate one.

**Fix.** That transaction ends with the final reply. A portal that can stay open, and any plan that reads rows or calls a routine, now
runs in the session's transaction instead. Such a routine had read outside that transaction's snapshot, or got 25006.

**Other attempts.** The request flag for this route, 256, at first failed every forwarded cursor: the codec read the flags as a signed byte.

**Cost.** None.

**Test.** `SlotIT.firstStatementOfABlockGetsAllChanges`.
