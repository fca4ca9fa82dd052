# A simulator for routing, replay and settlement

- Area: Testing and reviews
- Decision: Real sessions and forwarding, checked against a serial model
- Measured: Eight defects fixed; all 32 mutations detected

## The problem

Local execution made the session's node answer statements that the coordinator confirms later, and made a lost
transaction come back by replay. That layer decides whether a commit happened, and the replication simulator stops below
it. The tests on real sockets place a fault at a few chosen points. This simulator was written from the design and the
code, by someone who wrote neither.

## Options

| Question | Options | Choice |
|---|---|---|
| What is real | Fake `Route` and `Backend`; or everything from `Session` down | Everything. Commit prediction, pipelines, the autocommit retry and the idle timer are in the session and the forwarding ends, and fakes would have repeated their author's assumptions |
| Blocking statements | Leave out DDL and long statements; threads in lockstep; virtual threads on the simulation's thread | Virtual threads. A thread that `join` wakes runs beside its waker, so lockstep needs a hook in every wait. The cost is one `--add-opens` |
| The model | The SQL engine, run serially; a small model in Java | Java. It is independent, and cheap enough to try a transaction on every state in its interval |
| Finding a transaction in the log | Ask the session for its ID; a marker in every written row | Markers. They need no access to the code under test, and show a second commit under another ID |
| When faults strike | At random times; just after a random frame or log event | After activity. Most virtual time is spent in timeouts, where a fault hits nothing |

Production code changed in three ways: timers read the event loop's ticker, and the workers' executor and the timer of
apply waits are parameters.

## Defects

A seed is about 400 transactions.

| Defect | Found by | Fix |
|---|---|---|
| The write stamps vouched for a value from the transaction's own buffer. If the statement that wrote it took another key on the coordinator, a later UPDATE created a row that never existed | Reading; then about 3 of 34 seeds, once the workload had a key derived from a read | Such reads have their own entries in the access log, and are always compared |
| `WITH u AS (UPDATE ...) SELECT 1` matched no row locally and one on the coordinator. The equal reply confirmed it, and the transaction did not see its own write | Reading; then a scripted test | A statement with a nested write counts as one that wrote |
| `UPDATE ... SET v = nextval(...)` kept the value drawn before its own deferred lock, so a row's version went backwards | Reading; then 3 of 34 seeds | Values behind a statement's own lock are provisional too |
| A replay kept sequence values that were drawn under a lock that was then lost. Others had drawn later values under it and committed first | About 1 seed in 70 | See below |
| A DELETE that was rolled back to a savepoint had said that a row has no children, and nothing validated that. It predates local execution | Seeds 21 and 497 of the first workload | A constraint's scan joins the read set when a rollback releases its lock |
| A commit woken to compete for a row lost it to a holder that was compatible with the next waiter. That waiter stayed queued with no edge in the wait graph, and a deadlock hung forever | 1 seed in 2,000 | The loser serves the queue before it waits again |
| A timeout during the hand-over of a transaction that had only read made its `ROLLBACK TO` fail with 40001 | 1 seed in 1,500 | The transaction stays on its snapshot |
| A transaction whose commit ended its coordinator was replayed on every successor, since only statements counted as crashes | A scripted test whose crash fell into the commit by mistake | Commits count, and only a commit resets the count of an autocommit statement |

### Sequence values under a lost lock

With a row lock held, PostgreSQL gives sequence values in commit order. Readers of an outbox or an event stream rely on it.

| Option | Verdict |
|---|---|
| Keep the values, as first built | A reader that has passed ID 137 never sees 104 |
| Keep them if the locked row is unchanged | Wrong for `FOR UPDATE` without a write, and forwarded statements have no access log |
| Keep them if the successor has drawn none | Wrong if the channel, and so the lock, was lost before the term ended |
| Draw them again (chosen) | Unseen values change silently. If the client saw one, it gets 40001, as it did before replay existed |

The ledger draws its ID before its first lock, so it still replays. The first fix had two holes, which the `currval` check
found in 2 of 200 seeds: an aborted replay left its new values in the session, and a value drawn after the loss was not
provisional although the earlier ones were.

One case remains. A key that a transaction has inserted excludes others in PostgreSQL, and here its lock is deferred. If another
transaction inserts that key, draws, and a third deletes it, all before the commit, the values are out of order. One seed
in 1,200 did that. The check was narrowed to rows that always exist, until
[the fix](bugs/kb1-sequence-order-behind-inserted-key.md) restored it.

## Wrong guesses

- Three seeds hung or timed out, and passed when run again. The helpers of a parallel query are real threads, and virtual
  time ran on while a worker waited for them. Parallel plans are now off, and a task from another thread fails the run.
- One violation was the checker's. A transaction that has undone all of its writes commits at its snapshot, but its marker is in
  the log. With its replies lost, nothing shows which case it is, so such a transaction sends COMMIT separately.
- Two runs of a seed differed, because the router announced a term to its channels in the order of an identity hash.
  After that was fixed, 30 of 30 seeds scheduled the same tasks twice.
- A random workload finds only what its statements can express. The three defects that reading found had survived 1,500
  seeds, because no key depended on a read and no UPDATE drew a value.

## Results

After the last fix, seeds 10000 to 12999 found no violation in 1.2 million transactions: 831,497 committed, 348,556 aborted
and 14,994 with an outcome unknown to their client. They took 385 s on eight threads of a busy machine.

All 32 mutations in `server/src/test/mutations` are detected. The 16 seeds of CI detect 19 of them, and the others need
scripted tests, four of which were written because their mutation survived. Some of those break only a prediction, such as
reporting a row before its lock is taken: the replay then refuses the commit, so the history stays serializable.
