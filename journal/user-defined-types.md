# Row types, domains and special indexes

- Area: SQL
- Decision: A domain is an annotation of its base type, a row type has its relation's OID, and only GIN has its own index structure
- Measured: PostgreSQL's regression files, statements with the same result: domain 3% to 99%, rowtypes 39% to 68%, bit 0% to 100%, rangetypes 10% to 94%, multirangetypes 5% to 94%, matview 30% to 93%

## Problem

Of 23 public schemas, ten need an extension, eight GIN, five composite types, and two each domains,
ranges, exclusion constraints and materialized views. The engine tested types with `type.is(X)` in hundreds of places.
The options below were compared by reading the code; only the chosen ones were built.

## Types

| Question | Chosen | Rejected |
|---|---|---|
| Domain | `DataType` keeps the base definition and gains an annotation, so operators, codecs, indexes and RowDescription need no change | A type of its own, as in PostgreSQL: every `is` test would need a base-type lookup, and a missed one is a wrong plan |
| Its constraints | Looked up by OID in the statement's catalog, and compiled once for each catalog | Inside `DataType`: every `ALTER DOMAIN` would have to refresh all users, and `type` would depend on the binder |
| A row type's OID | That of the relation; its array's differs in bit 30 | Allocated OIDs: a migration of every table. Bit 31: drivers that read OIDs as `int` |
| A stored row value | Fields by position, so a type gains and loses fields without a rewrite | Live fields only |
| Index keys of row values | Live fields, with a rebuild when they change | A terminator that hides trailing nulls: it covers an added field, but not a dropped one |
| Ranges | One value class of disjoint spans for ranges and multiranges, whose bounds are points between values | Two classes: four variants of each operator |

The first run against PostgreSQL found that an index on a composite column served `IS NULL`, which is
also true of a row of nulls. The planner had only met anonymous records, which are never index keys.

## Exclusion constraints

The index is ordered, with the `=` keys first. A writer locks their prefix, as a deferrable unique
check does, and scans at the newest commit. That serializes more than PostgreSQL's wait for an actual conflict, but
needs no view of other transactions' uncommitted entries, which the row store does not have.

Scanning a whole prefix is quadratic in a room's bookings. Checked ranges are disjoint, so the range key is
stored descending, and a scan from the end of the new range stops at the first range before it. Unchecked
ranges of a deferred constraint break the disjointness, but if any two ranges overlap, so do two neighbors
in that order, and the check of the unchecked one finds the other.

## GIN

An entry is a 64-bit hash of an element or of a path to a scalar, and the row's locator. Keys have a fixed size, and a
scan tests each row again. For `@>` a scan reads one token, the rarest by a count capped at 256 entries. So a
serializable reader depends on that one range, and not on a common token such as `"kind": "transfer"`.
Intersecting several tokens would help only where each is common and their combination rare.

## Materialized views and extensions

A materialized view is a table plus a view that no name denotes, so renames, dependencies and
printing reuse the code of views. An extension's functions are catalog routines that the binder maps to
built-in code. As plain built-ins they would hide a user's own `digest`, and a dump would not create the extension.
