# A table copy blocked a synchronous publisher forever

Status: fixed

**Found by** an independent tester (a model), with `table_copy_blocks_synchronous_publisher`.

**Symptom.** Commits waited for a confirmation, and the copy's slot waited for those commits.

**Cause.** During copies the slot must keep their changes, so nothing new was confirmed.

**Fix.** If the publisher has `synchronous_standby_names`, the stream reads and confirms a temporary copy of the slot meanwhile. Reporting
only the applied position would not help, since commits wait for the flushed one, which moves the slot.

**Cost.** One more slot. Commits wait while the copied tables catch up. The setting is read when a stream starts.

**Test.** `PublisherFaultIT.confirmsSynchronousCommitsDuringACopy`.
