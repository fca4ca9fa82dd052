# A batch behind `FOR UPDATE` holders

- Area: Sessions and clients
- Decision: A waiting batch claims the rest of its range against first locks
- Measured: The batch is no longer the longest wait; not measured by itself

## Problem

A 5,000-row update took 10 to 30 s in a backlog. It locks rows in key order, and waits for each holder that it meets. While it waits, new
transactions lock rows ahead of it. With moves at rate r that hold their row for time t among N rows, it meets 5,000 r t / N holders and waits
t / 2 for each. That is quadratic in t: 0.15 s at 100 ms, and 15 s at 1 s. PostgreSQL has the same behaviour; distant clients would cause it without any overload.

## Options

| Option | Verdict |
|---|---|
| Skip locked rows and return to them | It gives up the key order, and adds deadlocks that PostgreSQL does not have |
| Take the lock from the holder, and replay the holder | A lock that the application asked for could end in 40001 |
| Stop admitting transactions while a batch starves | It stops all writes for one range |
| **Claim the rest of the range against first locks** | Chosen |

A statement that holds 16 locks, and must wait in an ascending scan of at most about 50,000 rows, claims the rest of that scan. A transaction that holds no lock yet
waits for the claim to end before it locks a key there. The batch then waits only for those who were there first, and their waits overlap.

- No one waits for a transaction that holds no lock, so a claim closes no cycle in the lock table.
- A claim ends with the statement or after 1 s, and delays a transaction once. An idle holder therefore does not block the range, and an application whose
  connections wait for one another loses a second instead of hanging.
- `NOWAIT`, `SKIP LOCKED`, a lock timeout and a commit's replay ignore claims.

A batch that finds its rows through a secondary index has no key range, and claims nothing.

## Result

Single trials on a noisy host, which do not separate the claim from the changes beside it. The longest batch was 15.7 s in the trial before, and 12.0 and 9.3 s in the two
after, when other writes took as long. Since then a batch has usually waited less than the longest write.

## A commit that kept losing

In one overloaded run, two dispatches took 18 s while the others took 2 to 4. A commit that is [woken to compete](hot-row-locks.md) and loses went to the end of the queue,
up to 32 times, and under load each pass is slow. From its third wait it now keeps its position. That this caused the 18 s is inferred from the code, not shown.
