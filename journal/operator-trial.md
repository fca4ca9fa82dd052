# Operator trial

A model-run trial of the release archive, outside the checkout, from the manual alone. It is partial:
backup under load, node replacement, a rolling restart, restore and an interrupted demo were not tried.

## What worked

- The demo ran from a clone of a `file://` URL in 64 s, build included, with a write outage of 592 ms.
- Five nodes on loopback ports, with both secrets and `--memory 2g`, formed a cluster. psql connected
  with TLS 1.3, and `bench load --shipments 100000` took 12 s.
- These mistakes got a message that names the cause: a used HTTP or peer port, a data directory in
  use, a wrong password, a missing certificate, a bad `--memory`, an incomplete backup, a backup
  directory that is not empty, and an unknown member.

## What did not

| Mistake | Result | Change |
|---|---|---|
| A repeated ID in `--cluster` | The node started with the last entry | It is refused |
| A missing `QUORATE_PASSWORD_FILE` | A picocli stack trace, because a field initializer read the file | It is read when connecting |
| A `--data-dir` with unrelated files | The node created its files among them | None yet |
| A file where a directory belongs | The message is a Java exception's name and the path | None yet |
| No password in the environment | pgjdbc's message, which does not name the variable | None yet |
| `status --http` with the SQL port | "No node answers", with no hint about the port | None yet |
| Loading with redirected output | Every progress update is printed, on one line | None yet |

The test of a wrong cluster secret was inconclusive: the node had logged nothing after 4 s, when it
was stopped.
