# Leads on routines and triggers

Each was run on a follower of a real three-node cluster and on PostgreSQL 15, unless its evidence is a test.

| Lead | Verdict | Evidence |
|---|---|---|
| `CLOSE ALL` leaves a routine's cursors open, and `ROLLBACK TO` closes one that the client has fetched from | Fixed | `RoutineCursorTest` |
| A client's and a routine's cursor can have one name | Fixed for `DECLARE`; open for `OPEN` | `RoutineKnownIssuesTest` |
| A session-level advisory lock gets 40P01 after a handler has undone the transaction-level one | Open | `RoutineKnownIssuesTest` |
| A function's `LOCK TABLE` gets 25006 in a READ ONLY transaction | Fixed, except under `SECURITY DEFINER` | `RoutineStatementTest`, `RoutineKnownIssuesTest` |
| `to_regclass` in a function misses a table that was committed during a wait | Fixed | `RoutineStatementTest` |
| A handler catches the overflow of a placeholder of `nextval` | Fixed | The values were 1, 3, 5, 7; `RoutineStatementTest` |
| The notices of deferred triggers precede those of an autocommit statement or `DO` block | Fixed | `RoutineSessionTest` |
| Deferred triggers run before all deferred checks | Open | A commit succeeds, with valid rows, where PostgreSQL gives 23503; `RoutineKnownIssuesTest` |
| A deferred event keeps the old names after a rename | Fixed | `RoutineSessionTest` |
| Swapping two helper functions by renames leaves an index stale | Refuted | The query found the right row; PostgreSQL's found none |
| `COPY` is a bulk load although a domain's check calls a volatile function | Refuted | The function saw each earlier row |
| `setval` and settings of a deferred trigger in a failover | Fixed earlier | `DeferredTriggerFailoverTest` |
| `DISABLE TRIGGER` succeeds with pending events | Fixed earlier | 55006, as in PostgreSQL |
| With pending events, `RENAME COLUMN` gets 55006 and `CREATE INDEX` succeeds | Open | PostgreSQL does the opposite; `RoutineKnownIssuesTest` |
| A materialized view without data answers `LIMIT 0` | [Fixed](../bugs/unpopulated-view-answers-limit-0.md) | `materialized-views.sql` |
| `textsend` ignores `client_encoding` | [Fixed](../bugs/send-function-ignores-client-encoding.md) | `SessionValueTest` |
| `inet_server_port()` gets 0A000 | Confirmed; it is unsupported | 0A000 |
| 55006 for DDL in a trigger on a table that a foreign key reaches | Not run; docs/routines.md lists it | |
| `nextval` after a concurrent `RESTART`; whole-table `UPDATE` in a function; prepared literals after a function's DDL; the wrapper's view of a function's effects; 40P01 of a table and a publication; a trigger created during a cascade | Not run | |
