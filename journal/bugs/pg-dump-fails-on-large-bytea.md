# One large bytea value made pg_dump fail

Status: fixed

**Found by** an independent tester (a model), with `pg_dump_fails_on_large_bytea.py`.

**Symptom.** With a value of 33 MiB, `COPY TO` got "a COPY row exceeds the limit".

**Cause.** `RowBuffer` applied the limit of a stored row to its text, which can be twice as long.

**Fix.** The limit is 129 MiB, for input too, so that the dump restores. The buffer now counts toward the memory budget.

**Cost.** A node with too little memory for the row gives 53200.

**Test.** `WideRowCopyTest`.
