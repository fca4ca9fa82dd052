# Run the operations of public schemas, and not only their DDL

- Area: SQL
- Decision: A schema counts as supported when its operations and its dumps give PostgreSQL's results
- Measured: 19 of 25 ledgers, queues and audit schemas load, 3 fail only as they do on PostgreSQL, and 3 need refused features. Running the operations of 13 found two gaps that loading had hidden

## Problem

The body of a PL/pgSQL function is bound only when it runs, so a schema can load and then fail at every write.

## Method

Each script ran on one node and on PostgreSQL 15.18, and the outputs were compared without timestamps and generated IDs. Each server's `pg_dump`
was then restored into the other, the data was compared, and the operations ran again. Statements that fail on both servers outside their own tools, such as `pg_extension_config_dump`, were ignored. None of this SQL is in the repository.

| Schema | Operations | Result |
|---|---|---|
| pgledger | Its five examples; transfers that fail and succeed | The same, except for one query of `ltree` |
| Formance | Its migrations with their own test data; postings with backdated moves, metadata history, hashed logs and blocks | The same, with equal hashes |
| message-db | Writes with expected versions, streams, categories, consumer groups, reports | The same |
| temporal_tables | Its 13 test scripts | **Every update got 0A000**, for `OLD.xmin`. Now the same, except for one error's text |
| pg-boss, graphile-worker | Queues and jobs | The same |
| Hatchet | Partition maintenance | The same. `claim_agg_deltas` uses `ctid`, which gets 0A000 |
| Blnk | Transactions with its journal and immutability triggers | **Every insert got 0A000**, for `inet_client_addr`. Now the same |
| pgmq | Five test scripts, without `pg_partman` | The same, except for a test that a read takes under 0.1 s |
| Absurd, Procrastinate, Que | The life cycle of a job | The same |
| supa_audit | Its test scripts | The same, except for `SET log_min_messages`, and a numbering of hashed OIDs |
| River, queue_classic | Only loads and dumps | The same |
| Cala, Midaz, Eventuous, sqlxmq | Only loads | The same |
| pgflow, SQLStreamStore, Logidze | Only loads, without their own tools | The same errors, but for a `LOAD`. pgflow calls `jsonb_array_element`, which was missing |
| pgMemento, pg-audit-json, PgQue | | Need event triggers, `CREATE OPERATOR` and `pg_snapshot` in turn (0A000) |

After a restore from Quorate, sequences continue from their last reserved value, so later IDs are higher.

## `OLD.xmin`

History triggers compare it with `txid_current()`, to keep one version of a row for each transaction.

| Option | Verdict |
|---|---|
| Store an ID in each row | Every row and every write would pay for it. Not built |
| Return a constant for older rows | A program that stores `xmin` as a version would silently miss conflicts. Not built |
| **Answer only that comparison, from the write set** | Chosen. Any other use gets 0A000 |

## The client's address and text

A trigger runs on the coordinator. The address is sent once, with the session's identity, and outside the settings, which sessions share.
Sending each statement's text would double the size of a request, so `current_query` puts the literals back into the [template](literal-templates.md).
