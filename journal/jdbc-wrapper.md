# The JDBC wrapper

- Area: Sessions and clients
- Decision: A 1 s read timeout, and the transaction's ID before COMMIT
- Measured: Wait on a paused node from 2.0-2.2 s to 1.0-1.2; costs 8-18% of throughput

## Problem

The server hides the coordinator's death from sessions on the other four nodes. It cannot help the
fifth of clients whose own node dies. With stock pgjdbc they wait without limit on a paused node, and
after a lost COMMIT they do not know the outcome. The aim: an application that retries on 40001 needs
nothing else.

## Noticing a silent node

| Option | For | Against |
|---|---|---|
| TCP keepalive and `TCP_USER_TIMEOUT` | No code | A paused process's kernel still acknowledges, so a pause is never noticed |
| A monitor thread with a probe connection to each node | Needs nothing from the server | A thread in the driver; the probe may pass while the application's connection is cut off |
| A 1 s read timeout, with keepalives from the server during long statements | No thread; stock drivers get the same benefit | Needs the server's help |

We chose the third, by reasoning; the others were not built. A pool has several connections on the
silent node, and each would wait its own second in turn. So failures are recorded for the whole JVM,
and an idle connection leaves a node that has just failed before it is used. HikariCP raises the
network timeout to 5 s around its liveness check, so the wrapper caps that call.

### A 1 s timeout took 2 s

We expected clients of a paused node to wait about 1 s. The first failover trials showed twice that.
pgjdbc prefers TLS, and closes the socket after a timeout; the JDK's TLS socket, on closing, reads once
more with the same timeout. The wrapper now supplies a socket that cuts its timeout to 1 ms when its output
is shut down. Longest wait of any client, in three trials each (`bench failover --fault pause --rate 1000
--clients 40`, five local nodes, a busy shared machine):

| Client | Longest wait, ms |
|---|---|
| Wrapper, before | 2,208, 2,039, 2,044 |
| Wrapper, after | 1,201, 1,048, 1,079 |
| Stock pgjdbc with `socketTimeout=1` | 2,254, 2,047, 2,045 |

## Learning the transaction ID

The wrapper runs `pg_current_xact_id_if_assigned()` before COMMIT. It cannot share COMMIT's round
trip, because the ID would be lost with the reply. Measured against one PostgreSQL 15 server on
loopback, ledger workload, 4 clients, closed loop, alternating 5 s runs on a shared machine:

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Stock pgjdbc, writes a second | 3,216 | 3,121 | 3,418 |
| Wrapper | 2,950 | 2,835 | 2,819 |

That is 8-18% slower, close to the one round trip that it adds to about nine. The remedy, not built,
is for the server to report the ID as a ParameterStatus with the first write's reply.

An autocommit write has no moment at which the client could learn an ID. Reporting 08007 would be
honest but useless, so the wrapper gives such a write an explicit transaction: three round trips for one.

## State across a failure

Under HikariCP, inserts reported success and were never stored. The pool resets a returned connection with a series of
setters, and evicts it only after an error of class 08. The wrapper's `setAutoCommit(true)` threw 40001, so the next
borrower got manual commit mode.

| Option | Result |
|---|---|
| Change the mode even if the commit fails | The pool still skips the later setters, so the schema and isolation level leak instead |
| Report 08006 | The documented retry loop stops retrying |
| Setters move to the next node; a failed implicit commit closes the connection, and chains 08003 to its error | Chosen |

`setSchema` is a `SET`, which a rollback undoes, but the wrapper replayed it after a reconnection. It now counts only
once its transaction has committed.

## Blocked writes

`socketTimeout` covers reads, so a batch larger than the socket buffers waited as long as its node was paused. A plain
write deadline is wrong: a live node stops reading while a statement waits for a lock. Its keepalive messages still
arrive, so a monitor thread closes the socket only if nothing was written and the count of unread bytes did not change.
A socket schedules at most one check each 100 ms. Non-blocking channels would need no thread, but a selector for each
connection costs two more file descriptors; that was not built.

## What it does not do

- **Resend statements.** A stream parameter is consumed, and a reused `Timestamp` in a batch has changed
  since it was added, so a replay could write wrong data. The application's retry loop has the true inputs.
- **Replay `SET`.** Its effect depends on rollbacks and savepoints. Reconnecting without it could run
  statements under another `search_path` or role, so such a connection closes.
- **Trust that only `commit()` commits.** The benchmark's own pipelined mode sends `...; COMMIT` as SQL
  text. Reporting 40001 for that would invite a second commit. SQL text is therefore classified, and
  anything unrecognized gets 08007.

The wrapper is two dynamic proxies rather than delegating classes, because the JDBC interfaces have
hundreds of methods and about a dozen need code.
