# Temporary tables

- Area: SQL
- Decision: Rows are replicated, and definitions are session state

## Problem

Import jobs stage rows in a temporary table and merge them: `BEGIN; CREATE TEMP TABLE ... ON COMMIT
DROP; COPY; MERGE; COMMIT`. Three facts of Quorate stand in the way.

- A session lives on its own node and survives a failover, but its writes run on the coordinator,
  and its autocommit reads run on its own node. One statement can join temporary and permanent rows.
- All DDL takes one lock until commit, and each change invalidates every plan on every node.
- A node can die with its sessions, and nobody else knows that they existed.

## Options

Only the last was built. The others were rejected on paper.

| Option | Why not |
|---|---|
| Rows on the session's node | A write that also reads a permanent table runs on the coordinator, which would need a remote scan, and a commit in two places |
| Rows in the coordinator's memory | Lost at a failover, although the session goes on and has seen them commit. Every read would be forwarded |
| Ordinary tables in a schema for each session | Little code, but two open transactions that each create one wait for each other's commit, and each import replans the whole cluster twice |
| **Replicated rows, and definitions as session state** | |

## Decision

**Definitions travel with the settings.** Settings already have what a private catalog needs. They
roll back with a transaction or a savepoint, go to the coordinator and back when they change, and are
restored if a commit in doubt turns out aborted. So the encoded tables are one more value there, under a name
that no statement can spell. No peer format changed. `ON COMMIT DROP` fell out of `SET LOCAL`: such a
table is in the current value and not in the one that outlasts the transaction.

A statement's catalog is the shared one overlaid with that value, cached by the pair. Sessions without
temporary objects pay one test for an empty string. Views and stored expressions resolve without the
temporary schema, or a session could redirect a permanent table's `nextval('s')` by shadowing `s`.

A statement can be rerun after it has succeeded, which is harmless for `set_config` but would make
`CREATE` find its own table. So publishing the definitions forbids a rerun first.

**Claims are stored.** One key for each storage ID names the process ID that owns it. Each temporary
DDL statement reconciles the session's claims with its definitions, and that one routine frees what
`DROP`, `ON COMMIT DROP`, `DISCARD TEMP` and a rolled-back bulk build leave. Every five seconds a node
frees the claims in its own range of process IDs that have no session. That covers a disconnect, a crash and
a restored backup alike. Process IDs are reused after a restart, but storage IDs never are, so a claim
that was listed before its session was found missing is safe to free at any later time.

## What it costs

- Scratch rows are logged and replicated five times.
- Another session cannot see that a temporary column uses an enum, so `DROP TYPE` does not refuse.
  Dropping only the affected table would leave its sequences and referrers dangling, so all go.
- A serializable transaction that writes only temporary rows is still validated, although it could be
  ordered at its snapshot like a reader. That needs the transaction layer to know private keys.

## Found on the way

Rereading the failover paths found two holes in "settings already roll back". A transaction's lost first
statement is repeated without restoring them, so `CREATE TEMP TABLE IF NOT EXISTS ... AS` found its own
definition and left an empty table; a test reproduced that. And after 08007 the session cannot know which
definitions are right, so it now drops them all. Skipping the schema lock for `DROP TABLE IF EXISTS` also
skipped its move to the newest schema, so it missed a table created since the snapshot.

Keeping state with the settings fixed an older bug. The differential script for deferrable unique keys showed that
`ROLLBACK TO SAVEPOINT` left `SET CONSTRAINTS` in force. The modes are now a local setting too.

`SELECT ... INTO` passed the engine's tests and failed on a cluster with 42P02, because the simple
protocol had replaced its literals by parameters. Only the run through a real connection showed it.

## Typed state

The definitions, the constraint modes and the roles' OIDs were at first strings among the settings' values, so the
executor parsed text to find whether a constraint was deferred, and three packages knew a wire format. They are now
fields of `SessionSettings` and `Settings`, which still roll back as one value. Only `SettingsCodec` knows the text,
which is unchanged because older nodes read it. The records stay encoded: resolving their types needs a catalog.
