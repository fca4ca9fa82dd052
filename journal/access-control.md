# Access control

- Area: Operations and security
- Decision: Eight holes, each closed in a way that survives a rolling upgrade

## Problem

A review of the interfaces reproduced eight holes. Each fix had to work in a rolling upgrade.

## Decisions

| Hole | Options | Choice |
|---|---|---|
| Operator commands answered a request for a cleartext password | Refuse only cleartext and MD5; require channel binding except on loopback; require it whenever there is a password | The last. Any local user can listen on a free loopback port. The cost: `--sslmode disable` for a node that offers no TLS |
| Clients could log in unencrypted | Decide by the listener's address, or by the client's | The client's, so that local probes keep working. Cancel requests are exempt, since libpq before 17 and pgjdbc send them unencrypted. The switch is a variable, because an older node would refuse an unknown option |
| A session held its roles by name | A new field in the forwarding format; internal entries in the settings | The settings. They already roll back with savepoints and travel to the coordinator, older nodes pass them through, and the plan cache's key gains the OIDs for free. Each entry repeats the name, because an older coordinator changes `role` and leaves the entry |
| `PASSWORD NULL` revived the configured password | Refuse the statement; add a flag to the role; store a verifier that nothing matches | The verifier. It needs no new format, and older nodes fail closed on it |
| `REVOKE` from an owner did nothing | Store the owner's privileges as a grant, as PostgreSQL does; store what was revoked | What was revoked. The other way needs a migration of every object, since an absent entry would change its meaning |
| A dump's `ENABLE ROW LEVEL SECURITY` was refused, and its `GRANT` then succeeded | End the session, so that the restore stops; revoke the grants; store the flag and return no rows; store the flag and raise 42501 | The error. `pg_dump` writes the grants last, and `pg_read_all_data` needs none. Zero rows is what PostgreSQL returns without policies, but here the policies were refused, so it would be a silent wrong answer |
| Idempotency keys were shared by all roles | Scope by `session_user`, or by `current_user` | `current_user`, which every privilege uses, and which separates tenants behind one login. A lookup also reads the unscoped form, so a key from before the upgrade still prevents a second commit. That makes four point lookups in place of two; it was not timed |
| Files in an existing directory were world-readable | A mode for each file; a umask; the directory's mode | The last two. RocksDB has no option for its files' modes, and a umask does not repair old files |

## SASLprep

The SCRAM library has a mode named after PostgreSQL, and we had assumed that it equals libpq. libpq maps U+200B to a
space and not to nothing, checks prohibited and unassigned characters before it normalizes, and keeps a password that
maps to nothing. Our version uses the library's tables with libpq's order. It was compared with `pg_saslprep` of
PostgreSQL 18 on 3,336,183 strings (every code point alone, before a character that normalization changes, and between
right-to-left letters), with no difference.

## Cancellation

libpq waits for the server to close the cancel connection, and takes that as proof of delivery. We closed it after
queueing a task on the session's event loop, which reads its sockets before it runs tasks. The connection now closes
after the task, and `pg_cancel_backend` waits for it too. Two more paths kept a cancel for a later statement: a session
that went idle after Flush without a Sync, and one that was only waiting to send the end of its last reply.

Forwarding a cancel from another node was not built. If that hop timed out, the request could still arrive later and
hit another statement, so it would need a second round trip to name the statement first.
