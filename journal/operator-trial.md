# Operator trial

- Area: Operations and security
- Decision: The release archive is operated from the manual alone
- Measured: A rolling upgrade under load lost none of 40,841 writes

Three model-run trials of the release archive, outside the checkout. [The second](#second-trial) and [the third](#third-trial) follow the first.

The first trial had two parts. One used the manual alone. The other took its steps from the manual, but came after reading parts of the source.
An interrupted demo, the systemd unit and separate machines were not tried.

## What worked

- The demo ran from a clone of a `file://` URL in 64 s, build included, with a write outage of 592 ms.
- Five nodes on loopback ports, with both secrets and `--memory 2g`, formed a cluster. psql connected
  with TLS 1.3, and `bench load --shipments 100000` took 12 s.
- These mistakes got a message that names the cause: a used HTTP or peer port, a data directory in
  use, a wrong password, a missing certificate, a bad `--memory`, an incomplete backup, a backup
  directory that is not empty, and an unknown member.

## Operations under load

One run, on a busy 32-core host: five loopback nodes with `--memory 2g` and both secrets, 20,000
shipments, and `bench run --rate 300 --seconds 90 -p sslmode=require` on nodes 1, 2, 4 and 5. The
first three steps ran under that load. Times are to the second, and include JVM startup.

| Step | Result |
|---|---|
| `backup`, then `verify --backup` | 4 s and 1 s; intact |
| SIGKILL of node 3, then `member replace 3 6` | 4 s |
| SIGTERM and restart of all five in turn, waiting for `/health` and the full margin | 5 to 7 s each |
| The load's own check | 21,646 writes, none failed or missing, and the invariants held. Write p99 was 144 ms, and the longest outage 713 ms |
| `verify` | Five equal checksums |
| `restore` of nodes 1 to 3, with 4 and 5 empty | 1 to 2 s each, and all five healthy 7 s later |
| `check.sql` on restored node 5, `verify`, and 5 s of load | Eight discrepancies of 0, five equal checksums, and no failure |

Every command worked as documented at the first attempt. Two things were unexplained:

- The restarts interrupted 164 attempts, which the client retried: 158 with 57P01 and 6 with 57P03.
  The manual said only that sessions are closed. It now names both codes, and gives the command
  that checks a restored cluster.
- The coordinator warned that "not every replica computed a checksum" after `verify` had passed. It
  collects the checksums separately, once a second, and the cluster was stopped in between. No change.

## What did not work

| Mistake | Result | Change |
|---|---|---|
| A repeated ID in `--cluster` | The node started with the last entry | It is refused |
| A missing `QUORATE_PASSWORD_FILE` | A picocli stack trace, because a field initializer read the file | It is read when connecting |
| A `--data-dir` with unrelated files | The node created its files among them, and emptied its `tmp/` | It is refused before any file is created |
| A file where a directory belongs | The message is a Java exception's name and the path | `server --data-dir` now says that it is not a directory |
| No password in the environment | pgjdbc's message, which does not name the variable | The message names the address and both variables |
| `status --http` with the SQL port | "No node answers", with no hint about the port | It says which port to give |
| Loading with redirected output | Every progress update is printed, on one line | One line a second, as for a backup |

The test of a wrong cluster secret was inconclusive: the node had logged nothing after 4 s, when it
was stopped. In a repetition, both nodes logged a warning that names `QUORATE_CLUSTER_SECRET` within
2 s of listening.

## The systemd unit

systemd was not running on the test machine, so the unit has still not run under it.
`systemd-analyze verify` (252) accepts it. Its `ExecStart` line ran five loopback nodes from the
archive as `nobody`, with an empty environment, no home directory, a read-only installation, the
secrets in files and the options of `quorate.env`. They formed a cluster, psql connected with channel
binding, and SIGTERM gave the exit code 143 that the unit expects. Reading it found three faults:

- Contradictory options exited with 1, which the unit restarts. They now exit with 2, which it does not.
- systemd's default limit of five starts in 10 s would leave a node down after a short fault.
- `%d` needs systemd 251, and Ubuntu 22.04 has 249.

## Recognizing a data directory

Requiring `node-id` would refuse a directory whose first start crashed before writing it. Accepting
any directory with only known names would accept one that holds just someone's `tmp/`. The empty
`lock` file is created first, so a directory is accepted if it has that and only known names, or has
`node-id` with `lock` or `metadata`. `lost+found` is ignored. An unrelated directory that an earlier
build has already claimed is still accepted.

## Second trial

This one used only the archive of commit 891bbe2, its manual and `--help`; the source and the notes above
were read afterwards. Five nodes ran on separate loopback addresses with `--memory 1g`, both secrets and a
certificate. The ledger had 50,000 shipments, and 20 clients offered 300 transactions a second. The 14 cores
had a load average of 80 to 125 from other work, so the times say little: write p99 reached 12 s in one run, and a
5 s run on cold restored nodes left 695 transactions queued. systemd and separate machines were again not tried.

| Step | Result |
|---|---|
| `bin/quorate demo` from a fresh clone | Passed, with an outage of 163 ms |
| Under load with `sslmode=verify-full`: backup, `verify`, `member replace 3 6`, and a restart of all five in turn | 48,132 writes, none failed or missing; longest outage 723 ms |
| Restore of three nodes, with two empty | Five equal checksums, and the invariants held |
| Rolling upgrade from 0.1.0 under load, with a coordinator of each version, and one node taken back once | 40,841 writes, none failed or missing; longest outage 887 ms. Checksums were equal across versions, and `pg_dump` of two more tables and a view was unchanged |
| Restore of a backup that a node of 0.1.0 had served | The invariants held |
| The libpq and node-postgres examples and the JDBC wrapper, with SIGKILL of a node | 500 rows each, exactly |
| After the fixes (a5c0e0d): all five upgraded, then all five taken back to 0.1.0, under load | 48,058 writes, none failed or missing; longest outage 1,105 ms; equal checksums after each pass |

These mistakes were refused with a message that names the cause: a port in use, a data directory that is in use,
another node's, a backup or unrelated, a restore over live data, a wrong or missing password, the wrong port for
`status`, and a `--cluster-id` of another backup. No mistake lost data.

| Finding | Change |
|---|---|
| The build called itself 0.1.0, and nothing showed which nodes were upgraded | It is 0.2.0-SNAPSHOT, in `status`, `/status`, a metric and the first log line |
| A missing `--bootstrap`, a wrong secret and a forgotten `--cluster-id` all gave one reason, which advised `recover --trust-disk` | An empty node says what it waits for, and a node without a coordinator lists each peer's connection error |
| A new node was ready with an applied LSN of 262 and a commit LSN of 99,056 | It is ready once it has applied what was committed when its recovery ended |
| On the busy host, a node logged nothing in its first 12 s. It never logged a stop or a change of members | One line each |
| A removed node reported a silent coordinator | `status` says that it is not a member |
| `member add 7` with the address of node 2 succeeded, because the log has no address for an original member | It is refused |
| `member replace` printed the same line for a learner that was down as for one that was behind | It prints the address that does not answer, or the lag |
| `restore` of a truncated backup left files, so the next attempt got "not empty" | It checks the backup first |
| A truncated manifest gave a JSON parser's message | It names the file |
| Unusable TLS files exited with 1, which systemd restarts, and a missing key was called invalid | Exit code 2, and the real cause |
| `RetryLoop.java` had no way to take a password, retried for 30 s and hid the error. No example named its table | It reads `PGPASSWORD`; each names the table |
| Nodes of 0.1.0 blamed the cluster secret for "Index 5 out of bounds" during the upgrade | The changelog quotes it. An unknown channel kind now has its own message, and only TLS errors get that hint |
| Every command needed the five hosts again | `QUORATE_HOSTS` |
| The manual lacked certificates, firewall ports, the upgrade commands, the way back, and what to update after a replacement. It gave the old divisor of a `pid` | Added or corrected |

Reading the source added two. `backup` and `restore` refused the root of a new file system, for its `lost+found`.
And the command's jar had the version in its name, so a release unpacked over 0.1.0 would have had two on its
class path, in no defined order. The name is now fixed, and the launcher puts it first.

### Options that were rejected

- **Deleting the target after a failed restore** saves one read of the backup. But a supervisor can start a node
  in that directory between the check and the failure, and the clean-up would delete live data.
- **Not ready whenever the apply lag is large.** Every follower lags after a large commit, so a load balancer
  would drop four nodes at once. The check therefore covers only recovery. A node that restarts with a proven
  disk is ready at once (one was seen 10,000 events behind), and the manual says to watch its applied LSN.

### Not changed

- Sessions on a removed node wait 5 s for 57P03, because the protocol does not tell a node of its removal. That
  explained the longest wait of a client, 5.4 s, for which the first guess had been a restarted node: a run with only
  the replacement had four such errors, one for each client of that node. The manual says to stop the node at once.
- The warning that "not every replica computed a checksum" appeared again, when a node stopped right after `verify`.

## Third trial

This one added diagnostics, routine changes and point-in-time recovery. It used only the archive of commit fd82837, its manual and
`--help`; the source was read afterwards. Five loopback nodes ran with `--memory 1500m`, both secrets and `sslmode=verify-full`.
The ledger had 20,000 shipments, and 16 clients offered 200 transactions and one batch a second. Other work shared the 32 cores,
and steal was 2 to 16%, so the times say little. systemd and separate machines were again not tried; `systemd-analyze verify` (252)
accepts both units once their installation path exists.

| Step | Result |
|---|---|
| Under load: backup, `member replace 3 6`, and a restart of all five in turn | 24,412 acknowledged, none failed or missing; 33 attempts were retried, and the longest outage was 139 ms |
| Restore of three nodes, with two empty | Five equal checksums, and the invariants held |
| A lock holder, planted by a script that was read only afterwards | The manual's query gave its session, table and key at once |
| A slow statement from the same script | Found, with its node and session, but only by going beyond the manual; see below |
| Two `VALIDATE CONSTRAINT`, widening a `numeric` and a `varchar`, `ALTER ROLE` and `ALTER DATABASE ... SET`, five new certificates, three passes of a secret rotation | 32,432 acknowledged; no attempt was interrupted, and none failed |
| Widening three columns that the ledger writes | 24 to 50 ms each; no attempt was interrupted |
| Archive, two kills of the coordinator, a `DELETE` of 111,548 rows, and `restore --before-transaction` | The invariants held. Of a second writer's 1,237 commits, none acknowledged before the `DELETE` was missing, and none of the 72 acknowledged over 0.1 s after it was present |
| A changed byte, two truncations, a missing log file, a missing or malformed manifest, three unreachable targets, and a backup older than the archive | Each got a message that names the cause, and left no directory |

| Finding | Change |
|---|---|
| The manual's `pg_dump \| psql` for the lost rows failed with 23505. A row that was inserted during the `DELETE` had survived it, as most rows survive a `DELETE` with a wrong `WHERE` | `--on-conflict-do-nothing`, in statements of 1,000 rows. It took 5 s, and the live cluster then passed the ledger's checks and `verify` |
| The slow statement, 96 ms every 3 s, was not among the ten with the most total time, and the query cut off its text | The manual resets the statistics and orders by the mean |
| No step led from a statement to its session, because `log_min_duration_statement` does not reach an open connection | A lookup by `query_id` in `quorate_activity`. In a repetition on other nodes, the manual's queries alone found both plants |
| `now() - query_start` was negative, and the lock query lacked the node | `clock_timestamp()`, and `node_id` |
| The example of a widening named the ledger's `amount`, a `bigint`, for which it is a rewrite | Another table |
| The archiver's unit needs a file that no page mentioned | The manual has the steps |
| On the starved host, repeated elections ended `bench load` with 40001, and the next load said only that a table existed | It retries 40001, and says to drop the tables |
| An autocommit `DELETE` of the whole busy table got 40001, in the timed case after 5.9 s | Only documented. Each of its 20 attempts meets a new row, which is a real conflict at `SERIALIZABLE`. PostgreSQL's default level succeeds, and so does Quorate's `READ COMMITTED` |

### A killed restore

A killed `restore` left `lock` and `tmp/`, which is also what a node's interrupted first start leaves. So a node took it for an
empty disk, and with `--bootstrap`, as under `quorate dev`, could have formed an empty cluster there. A second restore refused the directory.

1. **Write beside the target, and rename.** The target is often the root of a file system. Not built.
2. **Write under `tmp/`, and move the entries up.** That takes several renames, and five times as many for `dev`. Not built.
3. **A marker file**, synced before the first write and deleted after the last. Chosen, for backups too.

The command holds a lock on the marker, which tells a running restore from a killed one. A rerun deletes only names that the
command writes, and refuses the directory if it has any other: after a killed `backup /backups`, someone may have put `/backups/monday` there.
A node also checks its parent directory, which is the one that is marked in `dev`'s layout.

### A rebuild whose source stays dead

It still starts again. Replicas compact independently, so no other node has the staged files. They are also only a part of one
LSM tree, whose levels overlap, so they hold no key range whole and cannot be completed from another checkpoint. Keeping them
in case the source returns would need room for a second copy. A transfer by key ranges, [option 2](rejoin.md#a-rebuild-that-converges),
would solve it, at the price of rewriting every row.
