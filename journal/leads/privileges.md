# Known issues of routines, constraints and privileges

| Issue | Verdict |
|---|---|
| An update of one child postpones the deferred checks of others | [Fixed](../bugs/deferred-check-follows-another-rows-update.md), except for untracked rows |
| An open snapshot keeps a changed policy or view | [Fixed](../bugs/open-snapshot-keeps-policy.md), with 40001 |
| A statement sees rows from after its `REVOKE` | Reproduced with an advisory lock's wait, and [fixed](../bugs/statement-reads-rows-after-revoke.md) |
| `DROP OWNED` in another database | [Fixed](../bugs/drop-owned-frees-claims-of-other-databases.md) |
| `COPY` gets 40001 from an unrelated `GRANT` | [Fixed](../bugs/copy-fails-beside-unrelated-ddl.md). Open for a `REVOKE` |
| `RENAME COLUMN` with pending events | [Fixed](../bugs/rename-column-refused-with-pending-events.md) |
| A `VARIADIC` transition function | [Fixed](../bugs/variadic-transition-function.md) |
| A procedure's `COMMIT` after it alters a temporary table | [Fixed](../bugs/procedure-cannot-commit-temporary-alteration.md) |
| A reader's `SECURITY DEFINER` function cannot lock | [Fixed](../bugs/security-definer-of-reader-cannot-lock.md) for advisory locks and IDs. Open for `LOCK TABLE` |
| The isolation level cannot be set after `LOCK` | Read, and open. The locks would have to move to another transaction, in a new request |
| A procedure that skips its `COMMIT` gets 08007 | Read, and open. 08007 is safe, and a mistake in settling the commit could run it twice |
| A handler keeps its block's advisory lock | Read, and open. A nested rollback releases no lock, and reruns and replays were not checked for one that does |
| `FETCH` misses a reader's cursor on the coordinator | Read, and open. One transaction would have cursors on two nodes |
| A streamed query cannot write through a stable function | Read, and open. It can no longer move to the coordinator |
| A partition's row as its parent's, `t.f` for `f(t)`, and `ADD COLUMN` under a `NATURAL JOIN` with a function | Not tried |
