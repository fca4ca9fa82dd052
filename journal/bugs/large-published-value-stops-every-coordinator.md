# One large published value ended each coordinator

Status: fixed

**Found by** an independent tester (a model), with `large_published_value_stops_every_coordinator`.

**Symptom.** A value of 200 MB made three nodes exit with `OutOfMemoryError`.

**Cause.** The driver allocates the declared length of a message, and has no limit for `CopyData`. The worker's statements reserved no
memory either.

**Fix.** `GuardedSocket` reads each header first, and a message over 1 MiB needs a reservation. A refused change is truncated, so the error
belongs to its transaction and `SKIP` passes it. A stream holds one large message at a time, and statements use `StatementMemory`. A socket
factory would see only encrypted bytes, so the guard is installed above TLS, through one field that is read by reflection.

**Cost.** A row is limited to a third of the budget. Large changes are not pipelined. On one node with four cores of a busy host, in alternating
runs, 200,000 transactions of three inserts took 2.6, 2.9 and 2.3 s (8459effd: 2.2, 2.3 and 2.6), and a copy of a million rows 2.2, 2.5 and 2.4 s
(2.4, 2.4 and 2.6). The first version reserved four times the text of a change, and refused 30 MB of `bytea` beside a reader at `1440m`; it now
counts the parsed values.

**Test.** `GuardedSocketTest`, and `PublisherFaultIT.refusesAndSkipsAValueThatExceedsTheHeap`.
