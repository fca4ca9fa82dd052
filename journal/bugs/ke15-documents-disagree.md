# Pages of the manual contradicted one another

Status: fixed

**Found by** a reading of the docs (a model): KE15, X1 to X4, X7 and X11 to X13.

**Symptom.** They disagreed on SIGTERM, on whether a read can fail, on keepalives, on which sessions survive a failover, on
extensions, on the default memory, on the memory of a connection, and on a large `COPY` after a schema change.

**Cause.** A summary omitted an exception that another page stated, or was older than the code.

**Fix.** Each summary now has its exception, and the memory of a connection is stated once. The violations of the three seconds
are bugs, with entries of their own.

**Cost.** None.

**Test.** None, since no code changed.
