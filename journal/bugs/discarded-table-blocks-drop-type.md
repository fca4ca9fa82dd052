# A discarded temporary table blocked DROP TYPE

Status: fixed

**Found by** an independent tester (a model): `discarded_table_blocks_drop_type.py`.

**Symptom.** After DISCARD ALL, DROP TYPE got 2BP01 while the pooled session lived, and for up to 5 s after a session's end.

**Cause.** DISCARD forgot the definitions and left their claims, which DROP TYPE had begun to respect.

**Fix.** DISCARD frees the claims and rows in its own transaction. The end of a session with temporary tables starts the collector
at once; as in PostgreSQL, a DROP TYPE can still race with that.

**Cost.** DISCARD is a write if the session has temporary objects; not measured.

**Test.** `TemporaryStorageCollectorTest.discardFreesTheClaimsOfAnyRole` and `endOfASessionFreesItsClaimsAtOnce`.
