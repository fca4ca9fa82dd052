# A dropped role's open transaction could go on writing a table that it had written

Status: fixed

**Found by** an independent tester (a model), as a lead without a script.

**Symptom**: A `DELETE` after `DROP ROLE` succeeded, where PostgreSQL refuses it.

**Cause**: Only the first write of a table looked for a newer schema.

**Fix**: After its first write, each statement of a serializable transaction starts at the newest schema if its reads
still hold. If they do not, its commit is validated against the same changes. Checking at every table lock was rejected,
since that fails statements that cannot run again.

**Cost**: One validation for each open writer after a schema change. Not measured.

**Test**: `SuperuserRevocationTest.revocationAppliesToATableThatWasAlreadyWritten`.
