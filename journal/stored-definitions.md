# One meaning for stored definitions

- Area: Catalog and schema changes
- Decision: A literal is stored as the text of its value, and a view keeps its old names
- Measured: Differences from PostgreSQL: from 72 and 10 in one seed to none

## Problem

The catalog keeps defaults, checks, index expressions and views as SQL text, and each session bound that text with its
own settings. `CHECK (starts_at >= '2026-06-01')` accepted a row in Tokyo that it refused in UTC, `DEFAULT 'now'` moved,
and a view's `'name'::regclass` followed the reader's search path. With `extra_float_digits = 0`, a `DELETE` missed the
entry of an index on `value::text`. A view's printed definition could be ambiguous after a rename.

## Literals

| Option | Verdict |
|---|---|
| Store bound trees, as PostgreSQL does | A new format for every expression node, and text is still needed for old data and for dumps |
| Store the author's time zone and clock with the text | A new format, and a dump could not express it |
| **Store the text of the value** | Chosen. It is ordinary SQL, so nodes of earlier releases read it |

DDL binds the user's expression in the user's session, and `LiteralInputs` records the type that each literal got. Date
and time literals become `'2026-05-31 15:00:00+00'::timestamp with time zone`. The cast matters: without it,
`ALTER COLUMN TYPE` would reinterpret the literal. Whether input depends on the session was decided by two regular
expressions, which missed `timetz`; now `InputContext` records what the input function reads.

A prepared statement travels between nodes as text, so it gets the same rewrite when it is analyzed. The text is
returned in the Describe reply's tag, which was unused, so the peer format is unchanged. Two differences from PostgreSQL
remain: the values are not resolved again after a schema or search path change, and outside a transaction `'now'` is
the time of Parse, slightly before `now()`.

**Earlier definitions** do not say which time zone was meant. They are read as UTC, the default, and the migration
writes that into their text. Freezing an existing `DEFAULT 'now'` would match PostgreSQL, but would silently give every
later row the time of the upgrade. It becomes `'now'::text::timestamptz`, which is what it did.

## Float output

PostgreSQL marks `float8out` immutable although it reads `extra_float_digits`, and its index scan and sequential scan
then disagree. Marking the cast stable would refuse definitions that PostgreSQL accepts. Index entries and generated
columns are computed with default settings instead, and a session with rounded output does not scan an index that
formats floats. Two siblings had the same cause: constant folding and validation predicates used exact output in every
session, and the arguments of `EXECUTE` passed through rounded text.

## Views

| Option | Verdict |
|---|---|
| Rewrite the text at each rename | Each rename must solve `USING`, `NATURAL`, shadowing and output names, and old text needs a conversion |
| Print present names, as PostgreSQL does | The same problems, at print time |
| Wrap each changed table in a subquery | Used before, for added columns. `GROUP BY` on a primary key is then invalid |
| **Keep the old names, and restore them with aliases** | Chosen. Name resolution is unchanged by construction |

`ViewDeparser` binds the text to learn what each star and qualifier denotes. The subquery remains for text that takes
columns by position: a join's column aliases, a star over duplicate names, or a field of a whole row.

Reading and the new tests found more than the reported fault:

- A view's column list and renamed columns were missing from its definition, and a `WITH` query with a table's name was
  printed as that table.
- Dropping an unused column shifted the aliases of `FROM t x (a, b, c)`, so the view returned another column.
- `schema.table.column` stopped working after a schema was renamed.
- `to_json(t)` kept the old columns, where PostgreSQL follows the table. The first fix broke
  `SELECT to_json(t) ... GROUP BY t.id` after `ADD COLUMN`; the differential test found that in its first run.
- A dump restored a view before the primary key that it groups by, or the sequence that it names. `pg_depend` has both now.
- A dump of a whole database granted privileges on `pg_catalog`, which Quorate refuses. `pg_init_privs` has them now.

On c58b583 the first seed shows 72 differences for settings and 10 for views; now 30 and 40 seeds show none.
