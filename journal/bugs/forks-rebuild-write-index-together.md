# Parallel scans rebuilt a transaction's index of writes at the same time

Status: fixed

**Found by** an independent tester (a model), as a lead without a script.

**Symptom.** None was seen through SQL. In a test of two forks, a cursor threw a `NullPointerException` from the map.

**Cause.** A spill drops the sorted index of a transaction's writes, and the next step of any open cursor rebuilds it. The cursors of forks step without the transaction's monitor,
so two could insert into one `TreeMap`. Only reserved keys, such as those of notifications, remain to insert.

**Fix.** `WriteSet.updateIndex` is synchronized.

**Cost.** An uncontended monitor for each scan of a transaction that has written, and for each of its own writes that the scan meets.

**Test.** `SpillTest.forksAdvanceTogetherAfterASpill`.
