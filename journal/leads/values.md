# Leads on values, types and prepared statements

"Run" means on a real node beside PostgreSQL 18. "Read" means that only the code or the journal was checked.

| Lead | Verdict |
|---|---|
| A time literal is stored in a later zone after an unapplied type change (KW1) | [Fixed](../bugs/unapplied-migration-delays-time-literal.md) |
| A time literal is read again one execution late (KW2) | [Fixed](../bugs/prepared-time-literal-misses-acknowledged-ddl.md) |
| An enum literal follows its name (KW3) | [Fixed](../bugs/prepared-enum-literal-follows-name.md), but for two narrow cases |
| A prepared statement uses a later temporary table (KW9) | Run. PostgreSQL 15 and 18 first used the permanent table, and 14 s later, after autovacuum and no other input, the temporary one |
| In a view, a function's whole row has a later column (KW11) | Run. So it has in PostgreSQL 15 and 18. With an inlined function, 15 gives NULL and 18 gives XX000. [Fixed](../bugs/view-gains-column-with-ordinality.md) with `WITH ORDINALITY`, where PostgreSQL omits the column |
| A standard body's star follows new columns (KW11) | [Fixed](../bugs/body-star-follows-new-column.md) |
| An earlier foreign key from text to `regclass` can have orphans (KW17) | Open for those keys, and not tried. Run: a new one is refused, as in PostgreSQL |
| An update does not check unchanged foreign keys (KW17) | Run. Equal to PostgreSQL for a row that violates a `NOT VALID` key, and for a row of the same transaction |
| A failover skips sequence values, and a reader sees the last reserved one (KW18) | Run: `last_value` was 32 after one `nextval`. It is never below a value that was drawn, and sequences promise no absence of gaps. Unchanged |
| Statistics count reruns (KW20) | Run: 1,127 for 1,000 rows. Open, and not tried. No query or stored value depends on the counter |
| A key's operator class is not stored (KW21) | Run. `bpchar_ops` changed uniqueness, and is [refused](../bugs/unique-index-ignores-operator-class.md). The other accepted classes have the type's order and equality |
| A key's collation, `CLUSTER ON` and storage parameters are not stored (KW21) | Run. They change no value, since all accepted collations sort by code point. Dumps need them accepted |
| Default privileges on types are not stored (KW21) | Run. Revoking one gets 0A000 |
| `pg_locks`, `pg_operator`, `pg_cast` and `pg_aggregate` lack rows (KW21) | Catalog internals. Unchanged |
| Orders of ties, and statements that only PostgreSQL refuses (KW22) | Read. The order is unspecified, and each statement has one meaning. Unchanged |
| Zones before 1970, rare characters, the last bit of floats and `current_query` (KW23) | Run: two zones before 1970 and three zones in the SQL style agree. `current_query` lacks the semicolon, and shows the prepared text for `EXECUTE`, as the manual says. The rest was not run. Unchanged |
| A bound write decodes in the encoding of Execute | [Fixed](../bugs/bound-parameter-has-later-encoding.md) |
| A held cursor's composite has the zone of its commit | [Fixed](../bugs/held-cursor-row-has-earlier-time-zone.md) |
| `EXECUTE` casts explicitly | [Fixed](../bugs/execute-casts-arguments-explicitly.md) |
| An update skips a check after `ADD ATTRIBUTE` | [Fixed](../bugs/update-skips-check-of-composite.md) |
| `textsend` ignores the encoding | [Fixed](../bugs/send-function-ignores-client-encoding.md) |
| `SET DateStyle = 'default'` | [Fixed](../bugs/date-style-default-ignores-initial-value.md) |
| A row variable in `BETWEEN` gets 42601 | [Fixed](../bugs/between-refuses-composite-operand.md) |
| A subquery that is assigned to fields gets 42804 | Fixed: it gets 0A000 |
| A dump replaces a user's `uuid_generate_v4` | Fixed earlier. An unqualified call [ran the built-in one](../bugs/built-in-uuid-function-hides-user-function.md), which is fixed now |
| A custom plan drops a parameter's domain or a `void` argument; a parameter keeps a collation; a declared domain accepts NULL; a composite parameter has the zone of Execute; a generated column's domain is checked in UTC; an aggregate's state skips its domain; a binary array of a domain is refused | Fixed earlier. The first was run, and the others read |
| A materialized view uses an index on a float's text | Run. It counted the row. PostgreSQL, which used its index, did not |
| A `regproc` or `regnamespace` literal follows a rename | Run. The rename gets 2BP01 |
| `ROW(1, NULL)::t IN (ROW(1, NULL)::t)` is true | Run. PostgreSQL gives NULL for it, but true for `=` and for a list of two. Unchanged |
| A union of ranges keeps another scale of equal bounds | Run. The values are equal. Unchanged |
| A view with `LIMIT ALL` is updatable; a GIN index survives a change to a type without a class | Run. Only PostgreSQL refuses them. Unchanged |
| A partition's row as its parent's, `t.f` for `f(t)`, a `VARIADIC` transition function, `ADD COLUMN` under a `NATURAL JOIN` | Run. Open errors, in `RowTypeKnownIssuesTest` |
| A change of encoding in a forwarded pipeline closes the connection | Not run. Ending the prefetch at non-ASCII text would slow down ordinary batches |
