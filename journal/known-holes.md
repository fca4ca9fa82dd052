# Known losses and security limits that stay

- Area: Operations and security
- Decision: A known hole stays only if PostgreSQL has it too, or if no node can detect it. The others are fixed.
- Measured: Each PostgreSQL result below is one run on a new 15.18 server.

## Problem

A review of the manual and the journal (by a model) listed losses and security limits that had no script. Most rested on an untested
"as in PostgreSQL". Two had no precedent and are fixed: [revoked privileges](bugs/open-transaction-keeps-revoked-privileges.md) and
[health checks](bugs/idle-connections-fail-health-checks.md).

## PostgreSQL does the same

| ID | Limit | Run on PostgreSQL | Result |
|---|---|---|---|
| KL4 | psqlODBC continues in a new transaction after its catalog call fails | Driver 13.02: insert 1 to 3, `SQLTables` behind a lock on `pg_namespace`, insert 4 to 6, commit | After `statement_timeout`, and after `pg_cancel_backend`, the commit succeeds with 4 to 6. Without the lock it has all six |
| KS3 | An upsert through a plain view reaches a hidden row | `ON CONFLICT DO UPDATE ... RETURNING`, by a role with privileges on the view only | Returns and changes the row |
| KS4 | Keys, lock waits and `EXPLAIN` reveal hidden rows | Under a policy that hides the row: a duplicate, a reference, an insert beside its writer, `EXPLAIN ANALYZE` | 23505; success, but 23503 for an absent key; a wait; `Rows Removed by Filter: 1` |
| KS4 | Any session sets a tenant's custom setting, and slots ignore policies | `SET app.tenant`; a `REPLICATION` role reads a slot | Both return hidden rows |
| KS5 | One database can stop the DDL of another | A role takes 12,755 advisory locks | `CREATE TABLE` in another database gets 53200 |
| KS6 | A subscription's password is in backups | `pg_basebackup`, `pg_dump` | Both have it in clear text |
| KS8 | By default a client sends a SCRAM proof to a server whose certificate it has not checked | `psql` to a self-signed `CN=impostor`, with defaults and with `channel_binding=require` | Both log in |
| KS8 | A replica's connection outlives its secret | `pg_receivewal`, then a new password, `NOLOGIN NOREPLICATION` and a reload | It receives a later row |

## Options that were not built

- **KS3.** A refusal would break the revival of soft-deleted rows. `security_barrier` refuses it here, unlike in PostgreSQL. The manual claimed that for every view, and is corrected.
- **KS5.** Each database [now has its own schema lock](bugs/schema-lock-spans-databases.md). A tenant can still fill the shared memory budget or log. The manual promises no isolation of load.
- **KS8, the commands.** A new cluster has a self-signed certificate, so checking it by default would stop every command. `--sslrootcert` checks it.
- **KS8, the peers.** After the third pass, a member's connections are as old as an intruder's, and were authenticated by the same key. Closing them all causes an election and ends
  forwarded sessions, whereas a rotation promises to keep them. Telling them apart needs a new peer exchange in which a member vouches for each TLS session.
  A rolling restart closes them. An intruder could also have created roles, so a leak needs an operator in any case.

## No fix is possible

**KL3, a machine that is restored with its memory.** Take two runs of five voters. In the first, A, B and C acknowledge a commit, B and C are then restored to their memory and
disks from before it, and A's messages are delayed. In the second, B and C are paused at the moment of those images, A dies without having committed, and B and C resume.
B, C, D and E have the same state and get the same messages in both. In the second they must elect a coordinator, since only one node is down. So they do in the first, without the commit.
A restored disk differs only because the reboot erases the high-water mark. A jump of the wall clock is in both runs. A hypervisor's generation ID is outside this
argument, but it exists on only some platforms, and was not tried.

**KS1, KS2 and `GRANT CONNECT`.** Earlier releases accepted these statements and stored nothing, so no migration can know of them ([KS1](bugs/kd5-earlier-holes.md)). On c8213dc3,
`ALTER DEFAULT PRIVILEGES REVOKE EXECUTE ON FUNCTIONS FROM PUBLIC` and `GRANT CONNECT` both succeeded. After an upgrade to 8459effd, PUBLIC could execute a new `SECURITY DEFINER` function, and
`REVOKE CONNECT ... FROM PUBLIC` left the grantee without `CONNECT`. That release has no functions, so none is exposed by the upgrade itself. Both statements must be repeated. This finds the exposed functions:

```sql
SELECT oid::regprocedure FROM pg_proc WHERE prosecdef AND has_function_privilege('public', oid, 'EXECUTE');
```
