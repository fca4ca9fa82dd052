# A reader lost its routines' cursors when its node was deposed

Status: fixed

**Found by** an independent tester (a model), with `reader_loses_cursor_when_its_node_is_deposed.py`.

**Symptom.** A READ ONLY or stale transaction on the coordinator's node asked for an advisory lock during or after a failover, and got it. `FETCH` from a routine's cursor then gave 34000.

**Cause.** The lost coordinator's backend shares the session's state with the reader, and released all of its resources when it closed.

**Fix.** While the transaction continues on the replica, that backend releases only the advisory locks.

**Cost.** None.

**Test.** `RoutineCursorTest.cursorOfAReaderOutlivesTheTermOfItsNode`.
