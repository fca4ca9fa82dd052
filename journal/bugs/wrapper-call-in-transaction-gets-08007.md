# The wrapper gave 08007 for a `CALL` inside a transaction

Status: fixed

**Found by** an independent tester (a model), with `wrapper_call_in_transaction_gets_08007.py`.

**Symptom.** When its node failed, the outcome was reported as unknown and the connection closed, although a procedure cannot commit in a block.

**Cause.** `CALL`, `{call}` and `DO` counted as unknown text, which may commit and leave state in the session.

**Fix.** They are a kind of their own, whose outcome is unknown only outside a block. The node reports their session state, as it does a function's.

**Cost.** None.

**Test.** `JdbcWrapperIT.callInATransactionGets40001AndTheConnectionMoves`, `SqlKindTest`.
