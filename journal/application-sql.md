# Which SQL to add next

- Area: SQL
- Decision: SQL is added where real frameworks stopped

## Problem

The differential tests only generate SQL that Quorate has. They cannot say what an application would
meet first.

## Method

About 130 statements in the style of migration tools and maintenance scripts ran on Quorate and on
PostgreSQL 15. Then small applications ran on both with the real Django 3.2, Active Record 6.1 and
Liquibase 4.33, which are now in `ClientsIT`, and once with TypeORM, Sequelize and Knex. Prisma's
migration engine was not available, so statements in its style were written from memory.

| Finding | Result |
|---|---|
| `inet` stopped the first migration of both the Django and the Rails application | Added. The value is stored as family, network, prefix length and address, whose byte order is PostgreSQL's order, so no new representation was needed |
| Django's and Knex's deferrable unique constraints | Added; see [constraints](constraints.md) |
| `pg_class.reltype` was 0, so an introspection query with `reltype > 0` silently found no columns | It is the table's OID |
| Column and table tuning, such as `SET STATISTICS`, which `pg_dump` emits | Accepted with no effect, like storage parameters |
| `ALTER DEFAULT PRIVILEGES`, without which an application role loses access after each migration | Added |
| `RETURNING xmax = 0`, the idiom that tells an upsert's insert from its update | Added for `INSERT` alone |
| Sequelize and Knex list columns in another order | Their catalog queries have no `ORDER BY`. Left |

## Second pass

200 more statements, and applications on TypeORM, Sequelize, Knex, Kysely, MikroORM, Drizzle and
postgres.js, with enums and generated keys, and a second schema diff where the tool has one.

| Finding | Result |
|---|---|
| Sequelize creates each enum in a `DO` block | Added; see [DO blocks](do-blocks.md) |
| TypeORM ignores the failure of `CREATE EXTENSION "uuid-ossp"`, and then uses `uuid_generate_v4()` | The function is built in. Extensions stay refused |
| Drizzle reads `pg_stat_user_indexes`. It also joins `pg_opclass`, which was empty, so it silently saw no index | Both have rows. Stored views refer to system views by OIDs that are assigned in file order, so the new views are in a last file, and a test pins the last old OID |
| MikroORM sets `session_replication_role = replica` to disable foreign keys | Added for superusers. A startup parameter bypasses `SET`, so the role is checked where a foreign key would be skipped |
| `DROP TRIGGER IF EXISTS`, `GRANT EXECUTE ON ALL FUNCTIONS` | Accepted: no such object can exist, so doing nothing is PostgreSQL's result |
| `DROP OWNED`, `jsonb` subscripts in `SET`, `json_populate_recordset(NULL::t, ...)` | Added |
| MikroORM parses `= ANY (ARRAY[...])` out of printed checks | Left. Printing needs the bound expression, and the catalog stores the written one |
| Sequelize's `findOrCreate` creates a PL/pgSQL function | Left refused |

## Still refused, and why

| Feature | Reason |
|---|---|
| `ctid` | The row key could stand in for it, but `DELETE ... WHERE ctid IN (SELECT ... LIMIT n)` exists to be fast, and without an access path it would scan the table for each batch |
| GIN and BRIN indexes | Accepting one and building nothing would let a migration pass and its queries scan |
| Materialized views | At the default isolation, a refresh would fail validation whenever its sources are being written. It needs a write that is ordered at its snapshot |
| `DISABLE TRIGGER ALL` | It means "skip foreign keys". Active Record ignores the error and loads fixtures with them enforced |
