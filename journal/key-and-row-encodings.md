# Key and row encodings

- Area: Storage
- Decision: Variable-length ordered keys, length-prefixed fields and binary jsonb
- Measured: A jsonb member lookup from 391-438 ms to 51-174

## Problem

The store orders opaque byte keys, and the log ships row bytes to five replicas, so every byte is
paid for several times. The ledger's common statement changes one or two integers in a row found by
key. `ADD COLUMN` and `DROP COLUMN` must not rewrite a table.

## Keys

| Option | An ID of 1,000,000 | Notes |
|---|---|---|
| A null marker and a fixed width | 5 bytes as int4, 9 as int8 | A bigint parameter needs a range check before it can probe an integer index |
| **A header with the sign and length, then the significant bytes** | 4 bytes | The same for every width. The header is never 0x00 or 0xFF, so it is also the null marker |

Sizes are arithmetic; only the second was built. Strings escape their zero bytes and end in
`00 01`; a descending column is complemented. Numerics, intervals, arrays and jsonb are written in
an order-preserving form that is then wrapped as a string, so one routine skips any of them.

Equal values must have equal keys, or a unique index would admit both `1.0` and `1.00`. So keys drop
the scale of a numeric, the sign of a zero, the padding of `char(n)` and the difference between
`1 day` and `24 hours`, and those types cannot be read back from a key. An enum's key is its sort
order and its row field is its OID: a label can be renamed, or added between two others, with no rewrite.

## Rows

| Option | Notes |
|---|---|
| A null bitmap and fixed widths, as in PostgreSQL | Skipping a field needs its type, also after the column is dropped. A small bigint takes 8 bytes |
| An offset table | Constant-time access, but 2 to 4 bytes a column, all rewritten by an update |
| **A length before each field** | One byte a column, which also marks null. Skipping needs no type. Access is linear in the position |

An update copies the bytes around the changed fields without decoding them, so a shipment's
300-character manifest never becomes a `String`. The row starts with a format version and a column
count; a column beyond the count reads as the default it was added with.

## jsonb: text was the wrong guess

jsonb was first stored as its text, to save a format. With 30,000 objects of 30 members, in ms (best
and worst of three, on a machine with a load average of 20 to 35):

| Query | Text | Binary | PostgreSQL 15 |
|---|---|---|---|
| `max(j ->> 'key7')` | 391-438 | 51-174 | 29-44 |
| `j @> '{"key2": 14}'` | 356-382 | 115-189 | 37-41 |
| `sum(length(j::text))` | 467-504 | 332-409 | 145-240 |

A stored object now has an offset for each member, and is read as a `Map` view that searches the row's
bytes. A scan that only sums a numeric column of that table takes 47-50 ms, which bounds what is left to gain.

The writer enforces the nesting limit of the reader. Without that, `jsonb_set` could build and commit a
value that no query could read.
