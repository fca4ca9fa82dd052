# A recheck called a derived table's volatile function again

Status: fixed

**Found by** an independent tester (a model), with `recheck_repeats_derived_table_call.py`.

**Symptom.** After a lock wait at READ COMMITTED, `FROM job, LATERAL (SELECT claim(job.id)) ... FOR UPDATE OF job` omitted the row that it had claimed. It came with the
[recheck of volatile conditions](recheck-omits-volatile-condition.md).

**Cause.** The recheck repeated every derived table of scans, filters and joins. PostgreSQL does not flatten one with a volatile select list, and keeps its row.

**Fix.** A projection that has a volatile value and no locked row is not repeated, and neither is anything below it.

**Failed attempts.** None.

**Cost.** None.

**Test.** `VolatileRecheckTest.derivedTableWithVolatileValuesKeepsItsRow`.
