# A STABLE function used a temporary index that was newer than its rows

Status: fixed

**Found by** an independent tester (a model), with `12-routines/stable_function_reads_later_temporary_index.sql`.

**Symptom.** It found no rows after `CREATE INDEX` in the same statement, or between two fetches.

**Cause.** Temporary definitions belong to the session, and did not follow statement frames.

**Fix.** A non-volatile routine uses the temporary definitions of its caller's frame.

**Failed attempts.** None.

**Cost.** None.

**Test.** `ScriptTest` with `nested-schema-changes.sql`, recorded from PostgreSQL 15.
