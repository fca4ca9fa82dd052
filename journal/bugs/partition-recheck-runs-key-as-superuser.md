# A change of a function ran another role's partition key as the superuser

Status: fixed

**Found by** an independent tester (a model), with `partition_recheck_runs_key_as_superuser`.

**Symptom.** A superuser replaced its own function, and a tenant's key function copied a table without a grant. In the other direction, a
type's owner received the values of another role's rows through its search path.

**Cause.** `PartitionDdl.checkRows` evaluated the key as the statement's role. That was PostgreSQL's behavior for `ATTACH`, but changes of
routines and types had begun to call it too.

**Fix.** `TableSweep.visitRows` runs its visitor as the table's owner, and `computeEntries` fails outside such an operation. A statement that evaluates
its own expression must ask for `visitRowsAsCaller`. In maintenance, each level's key runs as the owner of its partitioned table, since a partition
can belong to a superuser.

**Rejected.** Running every sweep as the owner: `ALTER DOMAIN ... ADD CHECK` would lend each table owner's privileges to the domain's owner.

**Cost.** `ATTACH PARTITION` needs the key's owner to be able to call its functions.

**Test.** `CodeRoleTest.storedKeyRunsAsItsOwnerOverExistingRows`.
