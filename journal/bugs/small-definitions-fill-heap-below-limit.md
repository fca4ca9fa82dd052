# Small definitions filled the heap below their limit

Status: fixed

**Found by** an independent tester (a model), with `small_definitions_fill_heap_below_limit.py`.

**Symptom.** Copies of a template with 2,500 commented schemas took 80% of the heap at 36 of 64 MiB. Other sessions then got 53200 on an idle cluster.

**Cause.** The limit counted encoded records. One of 65 bytes takes about 780 of heap.

**Fix.** `RecordDigests` counts each record as at least 768 bytes.

**Cost.** At `2g` the limit admits about 170,000 objects. A catalog that is already over it opens, and accepts only DDL that does not enlarge it.

**Test.** `CatalogMemoryTest.smallDefinitionsCountTheirHeapTowardTheLimit`.
