# A routine's cursor lost its name, position and savepoint when the client read it

Status: fixed

**Found by** an independent tester (a model), with `routine_cursor_reuses_open_name.sql`, `routine_cursor_loses_position.sql` and
`routine_cursor_is_not_a_portal.sql`.

**Symptom.** A second OPEN of the name succeeded, and FETCH gave the first query's rows. Scrolling gave other rows. ROLLBACK TO lost the cursor, CLOSE
ALL left it open, and the protocol's Describe and Execute did not find it.

**Cause.** The first FETCH moved the remaining rows to a new cursor of the session, and closed the routine's.

**Fix.** `RoutineCursorPortals` copies all the rows and the position, and the routine's cursor stays open. It alone decides whether the name is in use
and what a rollback closes: after ROLLBACK TO, the session asks again. CLOSE closes both. This needs cluster version 5.

**Other attempts.** Running each FETCH where the cursor is would need no copy. It was not built, since each FETCH would take several round trips
instead of none.

The first version refused a routine's CLOSE of a fetched cursor, which broke a function that closes its cursor before it opens it again. So the session
also asks again after any other statement.

**Cost.** That is one more request for a FETCH that follows one. The first FETCH transfers the whole cursor, and both nodes keep the rows until CLOSE. CLOSE, DECLARE and the first FETCH after ROLLBACK TO
take one more request in a transaction that can have such cursors.

**Test.** `RoutineCursorTest`, on six routes and two nodes.
