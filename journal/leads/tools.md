# Leads on dumps, restored directories and disaster recovery

The dumps are of the databases that the SQL test scripts leave if their `DROP` statements are skipped.

| Lead | Verdict |
|---|---|
| `quorate dev` starts an empty cluster in a restored node's directory | [Fixed](../bugs/dev-ignores-restored-directory.md) |
| A temporary table's generated value goes stale in the raise to version 5 | [Fixed, unless its creation is uncommitted](../bugs/raise-misses-temporary-table.md) |
| The dumps of `foreign-keys`, `restricted-operations` and `row-security` do not restore | Same as PostgreSQL 18, whose own dumps of these scripts fail too: orphans from `session_replication_role = replica`, a function that requires another user, and a refresh under `row_security = off` |
| The dump of `views-of-functions` does not restore | Same as PostgreSQL 15: the refresh calls a quoted body with an unqualified table, under the dump's empty search path |
| After an upgrade from 8459effd, the dumps of `nested-exclusion` and `nested-schema-changes` do not restore | Old damage: that release admitted the violating rows, and cannot restore its own dumps of them. The scripts' dumps restore if this release runs them, at version 4 or 5 |
| After that upgrade, the dump of `partition-transitions` does not restore | An old definition: 8459effd attached a partition whose `NO INHERIT` check has the name of its parent's. This release refuses the attachment (42P17) at version 4 too, and so also in a restore |
| After an upgrade from c8213dc3, the dump of `foreign-key-types` does not restore | An old definition, which the changelog lists: a foreign key from text to `regclass`. This release refuses it at version 3 too |
| A dump after `ALTER SCHEMA public RENAME` does not restore | Refuted. For 86 scripts, the dump has the same lines but for the schema, and no new error in a restore into Quorate or PostgreSQL 18. Three others get the documented 2BP01 for a SQL-standard body |
| After `recover --new-cluster`, a rebuilt node serves `slot-log/` or `archive-log/` of the old cluster | Refuted. The copies hold only committed events from before the node's snapshot, and its first start deleted both. The old slot got 42704, and the old archive was refused by the archiver and with a new backup. A new slot and archive survived the growth to three voters |
| A recovered cluster's subscription skips what the old cluster applied later | Refuted. It is disabled, and gets 55000 with the missing range once it is enabled |
| A rename of `public` changes the definitions of another schema | Refuted for tables, views, routines, extensions, policies, triggers and publications. Results and restored dumps equalled PostgreSQL 18's after the rename, with a new `public`, and after the rename back |
