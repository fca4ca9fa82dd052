# Go's lib/pq lost its connection in a `COPY FROM STDIN` that took over 250 ms

Status: fixed

**Found by** an independent tester (a model), with `go_copy_in_breaks_on_keep_alive.py`.

**Symptom.** A load of 300,000 rows got "driver: bad connection".

**Cause.** Between CopyInResponse and ReadyForQuery, lib/pq fails on a ParameterStatus, which is the keep-alive. The protocol allows it. The driver's issue 1375 reports the same for its source of July 2026.

**Fix.** A session gets no keep-alive in that interval if its startup message has `datestyle=ISO, MDY` in lower case, which lib/pq always sends. libpq sends it only with that value in `PGDATESTYLE`. Neither has a read timeout.

**Rejected.** psql prints every notice. Omitting keep-alives until CopyDone would leave lib/pq failing after it, and break other clients: the JDBC wrapper times out a blocked write unless bytes arrive, and a node that waits for a lock may not have read a CopyDone that its client has sent.

**Cost.** Another client with that startup parameter and a read timeout can time out in a slow `COPY FROM`.

**Test.** `KeepAliveTest.libPqGetsKeepAlivesOnlyAfterItsCopyIn` and `slowCopyInSendsKeepAlives`.
