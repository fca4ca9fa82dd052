# One large published value ended each coordinator

Status: fixed

**Found by** an independent tester (a model), with `large_published_value_stops_every_coordinator`.

**Symptom.** A value of 200 MB made three nodes exit with `OutOfMemoryError`.

**Cause.** The driver allocates the declared length of a message, and has no limit for `CopyData`. The worker's statements reserved no
memory either.

**Fix.** `GuardedSocket` reads each header first, and a message over 1 MiB needs a reservation. A refused change is truncated, so the error
belongs to its transaction and `SKIP` passes it. A stream holds one large message at a time, and statements use `StatementMemory`. A socket
factory would see only encrypted bytes, so the guard is installed above TLS, through one field that is read by reflection.

**Cost.** A row is limited to a third of the budget. Large changes are not pipelined.

**Test.** `GuardedSocketTest`, and `PublisherFaultIT.refusesAndSkipsAValueThatExceedsTheHeap`.
