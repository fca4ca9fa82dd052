# A short build failed in all its attempts beside one writer

Status: fixed

**Found by** an independent tester (a model): `short_refresh_fails_beside_writer.py`.

**Symptom.** An autocommit `REFRESH` or `CREATE TABLE AS` of 0.1 s got 40001 if a function read its source, or if the view's owner could only read it.

**Cause.** Since [a build's reads are validated](refresh-is-not-serializable.md), its later attempts lock its sources. They locked only the tables that its
own query names, and asked for the privileges of the current role, which in a refresh is the owner.

**Fix.** A query that a build's routine runs locks its tables too. The privileges of the role that issued the statement also count.

**Cost.** Those attempts delay the writers of more tables, within the same 2.5 s.

**Test.** `WholeTableWriteTest.indirectWriteSucceedsBesideSteadyInserts`.
