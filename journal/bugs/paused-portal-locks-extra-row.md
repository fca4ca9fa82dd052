# A paused portal locked one row more than it returned

Status: fixed

**Found by** an independent tester (a model), as a lead without a script.

**Symptom.** `SELECT nextval('s') FROM job FOR UPDATE` with a limit of one row locked two.

**Cause.** A query whose effects are all in its select list pauses only once it has found another row. With a locking clause, finding
that row locks it.

**Fix.** A query with a locking clause, in a view too, pauses right after the last row that was asked for.

**Cost.** It also pauses if no row follows, and then cannot be replayed.

**Test.** `RowLimitEffectsTest.pausedPortalLocksOnlyTheRowsThatAreFetched`.
