# Leads on stored definitions, the catalog, privileges and limits

"Run" means on a follower of a real three-node cluster, beside PostgreSQL 18. "Read" means that only the code or the journal was checked.

| Lead | Verdict |
|---|---|
| A rename or drop breaks a `regproc` constant; an unqualified one gets 42883 | Fixed earlier. Run with a domain, a trigger, a view, a default and a partition key |
| A dump misorders or misspells `regtype` constants and a partition key's `regclass` | Fixed earlier. Run: it restores |
| A changed attribute breaks a trigger's condition or a default | Fixed earlier. Run: 2BP01, where PostgreSQL follows the change |
| A body's column gets a new type; `DROP COLUMN ... CASCADE` keeps the body | Fixed earlier. Run: equal |
| A pending event keeps old labels, or outlives `DISABLE TRIGGER` | Fixed earlier. Run: the rename gets 55006, where PostgreSQL follows it. Read for the trigger |
| A referenced partition becomes unlogged; `DROP TYPE ... CASCADE` of a field's enum; `ON COMMIT DROP` removes another table | Fixed earlier. Run: equal |
| `DROP ROLE` ignores a temporary table | [Fixed](../bugs/dropped-role-owns-temporary-table.md) |
| `pg_shdepend` omits other databases | [Fixed](../bugs/shared-dependencies-omit-databases.md) |
| A domain's validation misses another session's temporary table | Fixed earlier. Run: 55006, and 0A000 in PostgreSQL |
| Small definitions fill the heap; concurrent transactions pass the catalog's limit | Fixed earlier, each with an entry in bugs/. Read |
| `COMMENT ON TYPE int4` gets 42704 | [Fixed](../bugs/built-in-type-does-not-exist.md) |
| Two views that read each other give 54001 | Fixed earlier. Run: the replacement gets 42P17 |
| `ANALYZE` inside DDL or an index function splits the catalog | Fixed earlier. Run: it does nothing there, and three nodes agree |
| A concurrent index skips the checks of definitions | Fixed earlier. Run: 0A000 for a temporary relation |
| Subscription workers share a process ID; a temporary index misses a replaced function | Fixed earlier, each with an entry in bugs/. Read |
| A template copy cannot resume an interrupted index build, and a failed one leaves sequence keys | Read, and not run. Neither affects a row or a result |
| A sequence with `CACHE` across a template copy | Refuted. Run: equal |
| `DROP DATABASE` of thousands of tables stalls apply | Fixed earlier. Run: 0.6 s for 3,000 |
| A start loads the whole catalog | Not timed. It must, before it serves |
| A node rebuilt under DDL; a cut-off coordinator in a committing procedure; `DROP DATABASE` beside a partition; a rolling upgrade with a bound role | Not run |
| A deferred trigger's DDL is missed by a procedure's `COMMIT` or by deferred checks | Fixed earlier. Run: equal |
| A failed commit leaks its transaction | [Fixed earlier](../bugs/deferred-trigger-ddl-leaks-transaction.md). Read |
| A body that raises an error blocks another role's DDL | Refuted for `GRANT`, `REVOKE` and `ADD COLUMN` by a run. A rename of its table's schema gets 2BP01, as the manual says |
| A replaced function runs as the owner of a table that indexes it | Run, and true: the function's owner read that table owner's row from the error. PostgreSQL does not run it then, but by its manual does at that table's next `ANALYZE` or `REINDEX`. Unchanged, since the index would go stale; now in the manual |
| A repeated call reveals a hidden row to `UPDATE`, `DELETE` or `MERGE` | Refuted. Run: one call for a hidden and for an absent key |
| `COPY ... WHERE` needs no `SELECT`, and three other differences without a leak | Not run |
| A replication connection outlives `NOREPLICATION` | Run: it creates a slot, as in PostgreSQL |
| A changed policy does not apply to an open snapshot | [Open](../bugs/open-snapshot-keeps-policy.md): PostgreSQL's answer is not serializable |
| A publication delays or deadlocks with other databases (KS5); a DDL query gets 40001 beside them | Run, and [fixed](../bugs/schema-lock-spans-databases.md), except after a catalog read beside a change of a role |
| A `COPY` or a trigger's write gets 40001 from unrelated DDL | [Fixed](../bugs/copy-fails-beside-unrelated-ddl.md), except after a change of privileges |
| A `regproc` in a body or an array refuses an overload | [Fixed](../bugs/overload-refused-under-regproc-constant.md), except without a cast in a body |
| A body refuses `ADD COLUMN` | Run with 14 forms, of which four did. [Two are fixed](../bugs/added-column-refused-under-body.md) |
| Foreign keys from `timestamptz` or between OID aliases, permanent definitions of temporary objects, `COMMIT` after a temporary `ALTER`, renames under temporary tables (KE8) | Open, with no new attempt. Each is a refusal that the manual lists |
| Plans of partitions and closed cursors retain heap; channels and temporary definitions are not counted; the notifier scans on the apply thread | Fixed earlier, each with an entry in bugs/. Read |
| `ADD COLUMN` is slow with thousands of partitions | Run, and [fixed](../bugs/added-column-is-quadratic-in-partitions.md) |
| Adding a partition slows with their number | Run: 5, 10 and 21 s for each thousand on a busy host. PostgreSQL grows alike: 1.3, 2.7 and 5.9 s. Unchanged |
| `CREATE DATABASE` slows with their number; thousands of triggers or policies | Not run |
| A rejoined node keeps the locks of clients that it cannot reach | Not run. The TCP keep-alive bounds it |
| Counters of dropped tables stay for an hour | Read, and true. Unchanged |
