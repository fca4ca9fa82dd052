# The JDBC wrapper's retry repeated effects that no rollback undoes

Status: fixed

**Found by** an independent tester (a model), with `wrapper_retry_repeats_routine_effects.py`.

**Symptom.** After a conflict, a function took its session-level advisory lock twice. By the code, `INSERT ... SELECT FROM pg_logical_slot_get_binary_changes` would have run again on the consumed slot, and lost its changes.

**Cause.** The wrapper decided by the text whether a statement can be repeated.

**Fix.** The node reports each transaction with an irreversible effect, by the flag that stops its own retries, and the wrapper then passes the conflict on. In a wrapper session, a change of a
session-level lock in a block or a routine sets that flag. Undoing the lock instead would be wrong in an application's block, which the node cannot tell from the wrapper's.

The first version refused to repeat a plain `nextval` after a transaction with `setval`: the reply to a follower's request for sequence values
carried the earlier transaction's flag. `RemoteBackend` now ignores the flag there.

**Cost.** Such a statement gets 40001 instead of a retry, and keeps its lock, as in PostgreSQL.

**Test.** `JdbcWrapperIT.autocommitCallIsRepeatedOnlyWithoutAnIrreversibleEffect`.
