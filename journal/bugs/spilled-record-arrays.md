# A spill changed the fields of records

Status: fixed

**Found by** an independent tester (a model), with `spilled_record_arrays.sql`.

**Symptom**: Wrong field names, XX000 or 0A000, only beyond `work_mem`.

**Cause**: Records were encoded with the column's type, which has the fields of one branch of a union, or none.

**Fix**: `SpillCodec` stores the number of each record's own type. The common type of record arrays with different
fields declares none, as that of records already did.

**Cost**: Four bytes for each spilled record; time not measured.

**Test**: `ScriptTest` with `held-rows.sql`, and `DifferentialIT.evaluationMatchesPostgres`.
