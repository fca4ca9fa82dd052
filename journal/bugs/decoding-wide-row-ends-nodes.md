# One wide row ended each node that streamed it to several slots

Status: fixed

**Found by** an independent tester (a model), with `decoding_wide_row_ends_nodes.py`.

**Symptom.** Four consumers of a row of 40 MB ended their node, and then the one to which they moved.

**Cause.** Each sender made about ten copies of the row, at the same time as the others, and in no budget.

**Fix.** The log reports the size of a read before it allocates. For a read of 1 MiB or more, `ReadAdmission` queues the sender, reserves eight times
the size, returns what the widest event does not need, and holds the rest until the messages are sent. `LogDecoder` keeps only one read, and one copy of an annotation.
A sender has a `StatementMemory`, so a message that is much larger than its stored row is reserved too, and the budget can shed it.

**Other options.** The budget alone never waits, so all streams but one would get 53200 at each wide row. They now do only after 10 s in the queue.
The first version still cached a row of under 8 MiB until its commit, which then skipped the queue: four of eight streams got 53200. Such a row is now read again.

**Cost.** Wide rows are sent to one consumer at a time. A stream can end with 53200, and resumes at its confirmed position. A message of over a third of the budget
needs a larger `--memory`. A read from a peer's log is reserved only after it has arrived.

**Test.** `SlotIT.sendsWideRowsToManyConsumersOfOneNode` and `ReadAdmissionTest`.
