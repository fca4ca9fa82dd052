# The entries of large GIN values exhausted the heap

Status: fixed

**Found by** an independent tester (a model), with `gin_entries_exhaust_heap.py`.

**Symptom.** Sixteen inserts of an array of a million integers ended two coordinators.

**Cause.** `IndexWriter` built a `TreeSet` of the tokens and a list of all entries, with no reservation and no check for an interrupt. An update built three sets and two lists.

**Fix.** `TokenCollector` keeps the tokens in a reserved `long[]`. An entry is encoded only when it is written, and the transaction then counts and spills it.
The loop checks for an interrupt every 1,024 tokens. The scan's search for a row's least token uses the same collector.

**Cost.** 48 to 96 reserved bytes for each token of the row.

**Test.** `MemoryGrowthTest`, "GIN tokens".
