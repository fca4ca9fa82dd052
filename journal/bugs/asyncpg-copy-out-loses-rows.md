# asyncpg lost rows of a `COPY TO` that took over 250 ms

Status: fixed

**Found by** an independent tester (a model), with `asyncpg_copy_out_loses_rows.py`.

**Symptom.** Exported files lacked thousands of a million rows, with the full count in the command tag and no error.

**Cause.** Keep-alives were sent between CopyData messages. The protocol allows that, but if one read of asyncpg has CopyData, another message and CopyData again, it discards the first run.

**Fix.** The last 4 KiB of each chunk of CopyData are withheld until the next output, and a keep-alive sends one of those bytes. No keep-alives at all would fail clients with a socket timeout. An empty CopyData was rejected, since each driver would have to skip it.

**Cost.** After 15 minutes without a chunk, the keep-alives stop. A notice between rows still triggers the driver's bug, as with PostgreSQL.

**Test.** `InterruptionTest.copyDataHasNoKeepAliveBetweenItsMessages` and `pausingCopyOutlastsASocketTimeout`.
