# Route by declared effects, and enforce them in the transaction

- Area: Transactions
- Decision: Functions declare effects, one function routes by them, and a replica refuses what it cannot do
- Measured: Every combination of effect and route passes through a view or a default. No timing was taken

## Problem

The router learned what a statement does from two regular expressions, name prefixes and syntax trees. Views had broken that twice,
and SQLSTATE 25006 meant both "the client declared READ ONLY" and "reroute".

## Where the router gets the effects

| Option | Outcome |
|---|---|
| Plan on the session's node before routing | Not built: every forwarded statement would be planned on two nodes, and a lagging catalog still needs enforcement |
| Remember the last plan's effects on the cached statement | Not built: a node that only forwards never plans again, so the hint would outlive a replaced view |
| Route by the syntactic effects, and refuse the plan before any output | Chosen. A hidden effect costs one local attempt, with its read index, at each execution |

`DO` has every effect, except that it prevents a retry only if its body names a function that does. Otherwise no block would
survive a failover, and a coordinator of version 3 does not announce a call that the text shows.

## Calls from a reader's snapshot

| Option | Outcome |
|---|---|
| Fail at the call, make it on the coordinator, and run the query again | The earlier design. It is quadratic, so it was limited to 100 idempotent calls in a fixed order, before any output |
| Suspend the query with an intermediate reply during the call | Chosen. One run, for any number of locks or sequence values. It holds a worker while it waits for a lock |

## Not solved

A result of over 256 KB still moves a reader without `READ ONLY` to the coordinator, where a failover fails it. Keeping it on its
node needs a digest of streamed output that a later write can replay.
