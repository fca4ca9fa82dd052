# A binary `FETCH` from a text cursor blocked its event loop

Status: fixed

**Found by** an independent tester (a model), with `binary_fetch_blocks_event_loop.py`.

**Symptom.** The loop's other sessions waited about 10 s for a row of 250 numeric values of 100,000 digits.

**Cause.** `DataRows.convertValue` parsed the text on the event loop.

**Fix.** `FetchSink` converts a row of 256 KiB or more on a worker. Such a row ends its batch, so the order of rows is kept. The event loop still converts smaller rows, under 512 KiB of input for each task, and any row while no worker is free.

**Cost.** One more copy of such a row. Not measured.

**Test.** `KeepAliveTest.binaryFetchOfALargeTextRowSendsKeepAlives` and `binaryFetchKeepsTheOrderOfLargeAndSmallRows`.
