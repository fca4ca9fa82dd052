# A changed policy does not apply to an open snapshot

Status: open

**Found by** a review of the manual (by a model).

**Symptom.** After `ALTER POLICY`, an open transaction still reads the rows that its snapshot's policy shows. PostgreSQL applies the new policy to a table that the transaction has yet to read, and makes the DDL wait otherwise.

**Cause.** Policies are part of the snapshot's catalog.

**Fix.** None, since each design breaks a stronger promise.

- The new policy on the old rows is not serializable. On PostgreSQL 18, one transaction changed a row's tenant from 1 to 2 and the policy likewise.
  The row was visible before and after it, but an open `SERIALIZABLE READ ONLY` transaction counted 0 rows. Quorate counted 1.
- An error fails a reader for a conflict.
- A wait for all open readers lets any follower's idle session block DDL.

The transaction sees only what its role could read when it took the snapshot. `REVOKE` applies at its next statement.

**Cost.** None.

**Test.** `TransactionKnownIssuesTest.changedPolicyAppliesToTheNextStatement` is expected to fail.
