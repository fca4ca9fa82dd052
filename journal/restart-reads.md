# Reading the held log once at a restart

- Area: Storage
- Decision: One pass verifies the log, indexes it and rebuilds the applier's buffers
- Measured: A start with 600 MB of held log reads 0.71 GB instead of 1.85 GB

## Problem

An open write transaction holds the log from its first event, up to 400 GB at the documented sizing. A start read all of that three times: to verify the frames,
to build the protocol's index, and to rebuild the buffers of open transactions.

## Options

| Option | Result |
|---|---|
| Merge any two of the passes | Still two reads. Not built |
| One pass (`RecoveredStorage`) | Chosen. No format changes |
| Store the open transactions and their events' LSNs with the rows | The start would not grow with other transactions' commits. It needs a new format, and would leave damage unnoticed until a read meets it. Not built |

Opening the log now reads only the headers of most segments. The pass that indexes them verifies them, and gives the applier the events up to its applied LSN. It does so only
if the log has the applied event, which proves that the earlier ones are committed. On damage, the row store and the log are opened again with full verification, so the repair has one code path.

## Measured

One node, with a transaction open across 600 MB of commits, was killed and started, three times for each build, alternating. c8213dc3 read 1.85 GB each time, and this build 0.70 to 0.71 GB.
The log was in the page cache, and the starts took 4 s against 4 to 5 s: no gain in time was shown. A log beyond the page cache was not measured.
