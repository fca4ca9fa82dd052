# A routine opened a cursor with the name of the client's

Status: fixed

**Found by** the comparison of [leads](../leads/routines.md) with PostgreSQL 15.

**Symptom.** PostgreSQL gives 42P03. Here `OPEN` succeeded, and `FETCH` read the client's cursor.

**Cause.** Declared cursors are on the session's node, and a routine may run on the coordinator.

**Fix.** The session's state has the names. They travel when they change, as a fourth map after the settings, which an earlier release ignores.

**Cost.** The forwarded request after a `DECLARE` or `CLOSE` carries the settings again. Portals of the protocol are left out, since pgjdbc names one for each statement with a fetch size.

**Test.** `RoutineCursorTest.followsPostgreSql`.
