# Operator trial

A model-run trial of the release archive, outside the checkout, in two parts. The first used the
manual alone. The second took its steps from the manual, but came after reading parts of the source.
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
