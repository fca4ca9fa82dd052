# The rows of a portal could have other columns than its description

Status: fixed

**Found by** `DecodedWritesIT`, in which pgjdbc ran `INSERT ... RETURNING *` beside `ALTER TABLE ... DROP COLUMN`.

**Symptom**: 14 of 731 results had three columns in their RowDescription and two in their row, so a value had another column's name.

**Cause**: An unnamed statement is analyzed by its execution, which also describes it if Execute has arrived with Describe. If it had not,
Describe analyzed the statement by itself, and nothing compared that analysis with the execution.

**Fix**: Describe waits for the next message, since no reply is due before Flush or Sync. A portal that is still described by itself keeps
the signature of its columns, and its execution gets 0A000 if they differ, as a named statement does.

**Cost**: None. A split packet no longer costs a separate analysis.

**Test**: `ProtocolTest.describedPortalNeverReturnsOtherColumns` and `describeWaitsForAnExecuteInALaterPacket`.
