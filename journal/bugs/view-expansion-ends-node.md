# A short query that named a large view many times ended its node

Status: fixed

**Found by** an independent tester (a model), with `view_expansion_ends_node.py`.

**Symptom.** 100 references to a view of 15 MB gave OutOfMemoryError. A smaller view blocked its event loop instead.

**Cause.** Each reference parses and binds the text of the view, and only the text that the client sent was reserved or
counted as work.

**Fix.** `PlanSize` counts what a binder adds beyond that text: views, stored checks and defaults, the columns of each
table, stars and whole rows. It reserves the sum, counts it as work, and applies the limit of one statement. The body of
a `DO` block and each text that it runs have the same limit.

**Cost.** Not measured. A plan of under 256 KiB reserves nothing.

**Test.** `PlanSizeTest` and `MemoryPressureTest.eachReferenceToAViewIsReserved`.
