# DDL in a mixed cluster stored expressions that 0.1.0 cannot bind

Status: fixed

**Found by** an independent tester (a model), with `upgrade_stores_unreadable_definition.py`.

**Symptom.** After a failover to 0.1.0, a default, a check and a view that used newer functions failed on every node.

**Cause.** The check for cluster version 1 looked at column types and flags, but not at stored text.

**Fix.** `DefinitionCompatibility` compares each added text with lists of the functions, argument counts and system relations of
0.1.0, which were read from a build of it, and refuses network address types. Anything else gets 0A000. It works on names, so it
does not see a newer overload with the same argument count (`LIKE` on `bytea`, `xid = integer`, `pg_size_pretty` of other types),
or a query form that only a newer binder accepts. [A later fix](upgrade-stores-newer-overload.md) binds the text too.

**Cost.** One more parse for each new definition, at cluster version 1 only.

**Test.** `ClusterVersionTest`.
