# An open transaction kept revoked privileges without bound

Status: fixed

**Found by** a review of the manual (by a model), as KS9.

**Symptom.** After `REVOKE SELECT`, a transaction that had already read went on reading the table. PostgreSQL 15.18 gives 42501 at the next statement.
On three nodes of 8459effd, all 16 combinations of node, transaction kind and preparation returned the row. That includes writers whose reads kept their
snapshot from moving, which the manual had not admitted. After the fix, all 16 get 42501.

**Cause.** Privileges are part of the catalog, and a snapshot has one catalog.

**Fix.** `CatalogStore` gives a later statement of such a transaction the snapshot's catalog without the grants, memberships and role attributes that have
since been withdrawn (`LaterPrivileges`, `PrivilegeIntersection`). All checks read the statement's catalog, so none was changed. System tables still show the snapshot.

**Failed attempts.**

- The first version copied the later ACLs, owners and roles whole, and passed its tests. On reading it again, it was a worse hole than the old one:
  after `ENABLE ROW LEVEL SECURITY` and then `GRANT`, an old snapshot had the grant without the policy, and a new owner would have run a function's old body.
  So nothing is gained, and only what both catalogs permit stays.
- Not built: 40001 for the transaction, which would abort every long report at an unrelated `REVOKE`; and a quorum round trip for each statement,
  which a read-only transaction must do without in a failover.

**Cost.** Each later statement of a replica's transaction compares one number. After a schema change, an old snapshot's catalog is compared with the new one once, in time
proportional to its objects; that was not timed. A transaction that spans a move of its privilege to a role that it did not have, or of a view and its tables to another owner, gets 42501, where PostgreSQL continues.

**What remains.** A follower enforces the change once it has applied it. An open cursor keeps its privileges, as documented, and a changed policy has [its own fix](open-snapshot-keeps-policy.md).
Both show only rows that the role could read when it took the snapshot.

**Test.** `LaterPrivilegesTest`.
