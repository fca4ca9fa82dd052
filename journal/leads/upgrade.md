# Leads on upgrades and dumps

"Read" means that only the code or the journal was checked.

| Lead | Verdict |
|---|---|
| A coordinator with other time zone rules rewrites generated values (KW8) | Open; read. [Keeping the values](../bugs/generated-column-uses-follower-time-zone.md) lets a unique column accept one input twice. Only rules that the cluster stores, in place of each JDK's, would avoid both, and that was not attempted |
| Data of 0.1.0 lacks a literal's zone, a collation and `regproc` numbers (KW15) | [No fix is possible](../bugs/kb8-upgraded-definitions.md); read. That release did not store them. A stale index's duplicates are acknowledged rows, and a dump with that index would not restore |
| c8213dc3's wrong results remain until version 4 (KW16) | Open; read. Members of that release still execute statements, and stored results must equal theirs. A temporary table's generated values are in its session alone, where no repair runs |
| A stored view's `USING` column changes from 2 to 2.00 | Same as PostgreSQL, [on purpose](../cluster-version-4.md#views). `Version4MigrationTest.viewMergesToTheColumnWithoutACast` requires it |
| The raise from version 3 recomputes a generated column whose type was widened | Open; read. The new value is that of the expression, which a restore also gives. The raise from 4 keeps it |
| A constant in `MSK` has version 4's result at version 3 | [Fixed](../bugs/version-3-folds-later-result.md) |
| `REPLICA IDENTITY FULL` gets 0A000 at version 3 | Intended; read. c8213dc3 cannot read the record, and ignoring it would give a later subscriber incomplete rows |
| `'lower'::regproc` in a view gets 42725 after the upgrade | [Fixed](../bugs/upgrade-shadows-enum-named-trigger.md) |
| `verify` reports damage after `REVOKE EXECUTE` | Refuted for checks, since it skips those that call a function. For an index it says that an entry cannot be computed, with the error, which is true; read |
| `verify` reports damage after a domain's `NOT VALID` check | Read: only where an index or check casts a row's value to the domain, so that a restore would fail too |
| The raise from 4 does not validate a check whose function's result changes | [Fixed](../bugs/raise-keeps-violated-check-valid.md) |
| The repair does not check an exclusion constraint | [Fixed](../bugs/unrepaired-exclusion-index-accepts-conflict.md) |
| Time zone data does not cover domain checks and partition bounds | Partition keys are covered; read. Domain checks were not tried |
| `GRANT CONNECT` at version 3 is not stored | Open; read. c8213dc3 has no record for it, so repeat the grant after the upgrade |
| An exception in the raise halts each coordinator | The rewrite of a definition now skips it after any exception of its own. No input that causes one is known |
| A dump of generated definitions, and of the objects of 93 test scripts | One find, [fixed](../bugs/dump-orders-domain-before-range.md) |
| `upgrade_notices` during a long migration; a kill between an ingestion and its deletion, then a downgrade | Not tried |
