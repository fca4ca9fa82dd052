# Design review

This is a model review of the code's structure, by a model that had written none of it. The question
was whether code written in parallel had left oversized files, repeated logic, dead code or switches.

## Method and findings

| Check | Result |
|---|---|
| Files over 500 lines | One, `ReadWriteTransaction` (553). The next has 440 |
| Methods over 70 lines, by a text scan | None |
| Runs of six or more identical lines | Six, in record `with…` methods, parameter lists and literal tables. None is logic |
| Methods and constants that nothing names, by a text scan | `TransactionIds.getCounter`, removed. The other hits are reached by picocli, or register a type |
| System properties | One switch, `quorate.sqlThreads`, which docs/configuration.md documents |

The scan for unused names matches words, so it misses a dead method that shares its name with a live one.

## Left as it is

- `ReadWriteTransaction` implements the whole `Transaction` interface, in short methods that share
  one attempt's state. A split would expose that state between two classes on the commit path.
- SCRAM looked duplicated between `pgwire` and `sql.ddl`. Only `PasswordVerifiers` derives keys.
  What both hold is the stored form (one writes it, one parses it) and two constants, the iteration
  count and the salt length, which the decoy for an unknown user must match. Neither module depends on
  the other, and that is worth more than sharing two constants.

## Gaps closed

- `SHOW max_connections` failed. The value differs between nodes, so the login puts the node's
  effective limit into the session's initial settings, which travel with forwarded statements.
- `SHOW is_superuser` failed, because SHOW runs without a catalog. Keeping the value in the settings
  would have needed an update at every SET ROLE, rollback and ALTER ROLE. It is now planned as a
  read. `SHOW ALL` and `pg_settings` still omit it.
- Named prepared statements were limited only by count, so 10,000 long ones could fill the heap. A
  session now has 256 MB for them, by the estimate that already limits planning. The limit is for
  each session; there is none for a node's total.

## A flaky test

`ProtocolTest` failed once with "Address already in use". The server module's tests asked the kernel
for an ephemeral port, closed it and bound it later, so another socket could take it in between.
Three copies of that probe are now `TestPorts`, which picks below the ephemeral range.
