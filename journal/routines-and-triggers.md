# Stored calls name routines by OID, and triggers share the queue of foreign keys

- Area: SQL
- Decision: Stored text qualifies a call with its routine's OID; the planner treats IMMUTABLE routines as STABLE; AFTER triggers and foreign-key events form one queue
- Measured: PostgreSQL's result for 93% of `create_function_sql`, 97% of `create_procedure` and 86% of `triggers`, in the first run

## Problem

Defaults, checks, indexes and views are stored as text and bound again at each use. That was safe
while all functions were built in. With `CREATE FUNCTION`, a role that creates `lower(varchar)` would
change the keys of another role's index on `lower(v)`, and run its code with that role's privileges.

## Stored calls

| Option | Result |
|---|---|
| Qualify each call with its schema | A new overload in that schema still changes the meaning, and a rename must rewrite every text |
| Add casts to all arguments | Fixes overloads, but not defaults and variadic calls; not built |
| Qualify with the OID, as `pg_routine_16390.f(x)` | Chosen. No text changes at a rename, and a dependency is a substring search |

The original name stays in the text, because it names the result's column in a view's subqueries.
An unqualified name in stored text is always a built-in function.

`BEGIN ATOMIC` bodies can contain DML, which the printer lacks. They keep the user's text with
schemas inserted at the tokens' offsets. So `pg_get_functiondef` differs from PostgreSQL's in six
statements of the regression suite, and a rename of their tables is refused.

## IMMUTABLE is not evaluated without a transaction

Constant folding and commit validation evaluate immutable expressions with no session. A routine
runs statements, and its declaration may be wrong. So its `Routine` says STABLE, and only the checks
for indexes and generated columns read the declaration. A call with constant arguments is still
evaluated once per statement. Parallel plans and the tests of undurable values skip routines too.

## Triggers

A trigger is a catalog record of its own, not a field of `Table`. Views then need no second
implementation, but temporary tables, which a session carries as records, cannot have triggers.

A table without triggers has a null `RowTriggers` and no wrapper operator. A BEFORE UPDATE trigger
widens the update to all columns and indexes at planning time.

Three things that comparison with PostgreSQL corrected:

- After a BEFORE UPDATE trigger, every generated column counts as a target of `UPDATE OF`.
- A foreign-key action counts as a trigger in `pg_trigger_depth()`.
- A statement skipped any row that it "had written", which includes the writes of nested statements.
  That silently lost the statement's change. Frames now mark nested writes, and the row gets 27000.

## Nested schema changes

A function could create an index on the table that its caller was filling, whose plan would then
omit the entries. `ActiveStatements` refuses that with 55006. It is a stack in the session, not a
chain of contexts, because the body of a PL/pgSQL `FOR` loop is not nested in the loop's query.

## JDBC

The wrapper took every `SELECT` for a read, and reported 40001 when its connection broke. It cannot
ask the catalog, so a query with any function outside a list of common built-ins is now a write, and
costs the two more round trips that resolve its outcome.

A view can hide such a call. Asking the next node afterwards whether any view could write was tried first: a read then waited for that node, which broke
the three seconds, and got 08007 if none answered. So the node refuses the query before it runs, and the wrapper runs it again in a block.
