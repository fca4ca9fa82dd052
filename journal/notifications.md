# A notification is a write that no replica stores

- Area: Transactions
- Decision: NOTIFY writes a reserved key, which the applier passes to a listener instead of the row store. Channels travel with the session's settings
- Measured: 600 notifications through a kill of the coordinator arrive once and in order

## Options

| Option | Result |
|---|---|
| A fourth kind of change | Rejected: the write set, the access log, savepoints and replays would each need a case |
| Rows in a queue table that listeners poll | Rejected: it needs cleaning, and costs a read for each listener |
| A put under a reserved key | Chosen. Only the applier knows of it. The key is a digest of the process ID and the content, so sessions share no lock and duplicates collapse |
| Log `LISTEN` too, for an exact start | Rejected: the `UNLISTEN *` of each pool reset would be a commit, and `LISTEN` would fail in a `READ ONLY` transaction |
| Keep channels in `SessionSettings` | Chosen. Rollbacks and forwarding already handle those |

## Details

- A node dispatches a commit's messages before it publishes that commit's snapshot. `LISTEN` takes a snapshot, so a lagging follower gives it nothing older.
- A session subscribes as soon as it has a channel, but filters only between transactions. So `LISTEN` and `NOTIFY` in one transaction work, and a rolled-back `UNLISTEN` loses nothing.
- The first byte of a message is its kind, so that a change stream can use the same keys.
