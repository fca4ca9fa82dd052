# A cancel during an automatic SAVEPOINT misses a very long statement

Status: documented difference

**Found by** an independent tester (a model): `savepoint_discards_cancel_of_large_statement.py`.

**Symptom.** A canceled statement with 300 KB of text succeeds. One of 20 KB gets 57014.

**Cause.** The session has not read the whole message when SAVEPOINT ends. It then counts as idle, which ends the cancel.

**Fix.** None. Counting an incomplete message as a statement in [the earlier fix](autosave-discards-cancel.md) did not help, since the idle session still cleared the cancel.

**Cost.** None.

**Test.** None, since [PostgreSQL has no single result](../../docs/compatibility.md#where-postgresql-has-no-single-result) either.
