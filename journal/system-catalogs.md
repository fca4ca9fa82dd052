# System catalogs

- Area: Catalog and schema changes
- Decision: Rows are derived from the catalog when they are read
- Measured: A lookup of one table costs two to three times PostgreSQL's

## Problem

Clients learn a schema by querying `pg_catalog`. `\d` sends 13 queries, pgjdbc joins up to nine
relations, asyncpg runs nested recursive CTEs, and `pg_dump` reads about 45 relations. The texts change
with each client's version, so recognizing them was ruled out from the start.

## Options

| Option | Assessment |
|---|---|
| Store the catalog as PostgreSQL-shaped tables | Every DDL statement would maintain a dozen tables, and PostgreSQL's column list would become our disk format. Not built |
| Store them beside the real catalog | The same cost, and two copies that can disagree. Not built |
| Derive the rows from the catalog when they are read | Chosen |

A statement already holds one immutable catalog version, so derived rows are transactional for free:
a transaction sees its own uncommitted table in `pg_class`, and no other session does. The rows of a
table are kept for each catalog version, because correlated subqueries scan it repeatedly.

The relations are declared in SQL resources and read by our own parser. A table lists all of
PostgreSQL 15's columns with their constant defaults, and the Java code sets only what varies.
`information_schema` is a set of ordinary views over those tables.

## Cost of having no indexes

Derived tables can only be scanned, which could have been too slow for a large schema. Measured with
1,000 tables of 8 columns and 4 constraints, on one node beside PostgreSQL 15. Three consecutive runs
each, in ms, on a shared machine with a load average near 27, so only the ratios mean much.

| Query | PostgreSQL | Quorate |
|---|---|---|
| pgjdbc `getColumns`, all tables | 209, 129, 133 | 249, 94, 94 |
| pgjdbc `getColumns`, one table | 6, 5, 3 | 14, 10, 10 |
| pgjdbc `getImportedKeys`, one table | 17, 9, 11 | 36, 24, 22 |
| `information_schema.columns`, all tables | 473, 467, 381 | 132, 60, 63 |
| `information_schema.columns`, one table | 6, 7, 8 | 24, 11, 16 |
| psql `\d` of one table | 81, 55, 77 | 158, 98, 88 |
| `pg_get_constraintdef` of every constraint | 49, 28, 29 | 473, 300, 255 |
| `pg_dump --schema-only`, one run | 854 | 1,587 |

Lookups of one table cost two to three times PostgreSQL's, which does not justify indexes. The outlier
was `pg_get_constraintdef`, which searched every table at each call. With a map by OID it took 51, 27
and 22 ms.

## What real clients found

`ClientsIT` runs each application against PostgreSQL and against a follower, and requires the same
output. Writing the expected values by hand would have checked our own assumptions.

The list of what the clients send had been recorded beforehand, and most passed at once. The failures
came from commands and clients outside that list:

| Client | Missing |
|---|---|
| Flyway `clean` | `oidvectortypes` |
| `pg_dump` of Quorate | `typname[0]`: a `name` is also an array of `"char"` |
| `pg_dump` of Quorate | Stored defaults were resolved under the session's search path, which it empties |
| `pg_dump` of Quorate | Without the `pg_depend` row from a default to its sequence, the dump created the table first and did not restore |
| TypeORM | `database.schema.table` as a `regclass` |
| Sequelize | `SET TIME ZONE INTERVAL`, and `pg_statio_all_tables` |
| Active Record | `'array_in(cstring,oid,integer)'::regprocedure` |

One failure was a wrong guess about whose fault it was: asyncpg's `BEGIN ISOLATION LEVEL` failed with
25001 after an unused `prepare`, and the failing server was PostgreSQL.

## Definitions are printed from the text as written

PostgreSQL prints the analyzed tree, with every implicit cast: `CHECK ((kind = 'a'::text))`. We print
the parsed text: `CHECK ((kind = 'a'))`. Both restore to the same constraint. A string default does get
its cast, since ORMs compare defaults with their model. A view's text is printed against today's
names: a renamed table gets its old name as an alias, and a table that gained columns after a
`SELECT *` becomes a subquery of the old ones.
