# Values are converted by the statement, and messages by the connection

- Area: SQL
- Decision: `DateStyle` and `client_encoding` are read through `TypeContext`. Rows, parameters and COPY data are converted where the statement runs; names, reports and notifications when they are sent
- Measured: psql prints the same bytes as with PostgreSQL 15 for 12 date styles, 45 inputs, and every upper byte of 25 single-byte encodings

## Encodings

| Option | Result |
|---|---|
| A handler on the channel that converts every message | Rejected: it cannot tell text from `bytea` in a binary row, and an `UPDATE ... RETURNING` would have committed before its row proved untranslatable |
| Pass the encoding to every writer of a message | Rejected: reports are built on other nodes, and parsed again by forwarded calls |
| Values in the statement, the rest in `ClientOutput` | Chosen. A UTF-8 session pays one comparison for each value and each message |

- COPY converts whole lines, since the second byte of a character in SJIS, GBK or BIG5 can be a backslash or a delimiter.
- A session decodes pipelined messages ahead of a `SET client_encoding`, so it decodes them again after one.
- The comparison found one wrong result: the literals of a simple query travel as the parameters of a template, in UTF-8, and were read as Latin-1.

## Date styles

- The parser reads the field order only for ambiguous text. That marks the literal as dependent on the session, and the mechanism for time zones then stores it as ISO text.
- Other styles print `IST` for India, which as input means Israel. So no text in such a style is parsed again: cursors also keep the binary value, portals do not read ahead, and `EXECUTE` passes dates in binary.
- A node of version 3 would ignore both settings in a forwarded statement, so other values than the defaults need cluster version 4. Their `SET` therefore reads the catalog.
