# A withdrawn membership gave an open transaction the wrong policies

Status: fixed

**Found by** an independent tester (a model), with `role_move_drops_restrictive_policy` and `owner_change_hides_rows_from_open_transaction`.

**Symptom.** A role that moved between two restricted groups read rows that both hid. After a change of owner, of `BYPASSRLS` or of a policy's group,
a table appeared empty. No release has this bug.

**Cause.** The [withdrawal of privileges](open-transaction-keeps-revoked-privileges.md) chose among the snapshot's policies by the memberships that both
catalogs have. Losing a membership does not only remove rows.

**Fix.** `NameResolver` gives 40001 if the snapshot alone gives another exemption or other policies. A former owner that is a member of the new one stays
exempt, and a membership stays if another path replaces it.

**Cost.** PostgreSQL continues with the later policies. Only a transaction that spans a withdrawal compares them.

**Test.** `LaterPrivilegesTest.statementHasThePoliciesOfItsSnapshotOrFails`.
