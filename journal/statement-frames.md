# Nested and suspended statements have frames, and a suspended query holds no thread

- Area: Transactions
- Decision: A frame owns a statement's snapshot, write position and cursors, and each fetch is an ordinary statement that resumes one
- Measured: Five expected failures pass. 480 generated transactions with interleaved portals match PostgreSQL 15

## Problem

A transaction had one snapshot, one write position and one running statement. So an open portal computed all its rows before another
statement ran, a cursor had its side effects at `DECLARE`, and a bound query saw later commits. A query in a trigger would have replaced
the state of the UPDATE around it.

## Options

| Option | Result |
|---|---|
| Start the query late, as of a savepoint | Released. It [missed its snapshot](bugs/kb6-portal-snapshot-at-execute.md) at READ COMMITTED, and [failed twice](bugs/declare-runs-side-effects.md) for cursors |
| Leave the statement paused on its worker | [Tried](bugs/kl11-row-limit-runs-later-rows.md): three new wrong answers from shared state. With frames it would be right, but each portal would hold one of 1,024 threads and prevent a replay |
| Share the serializable snapshot, and record a read of each whole table | Not built. Any write to the cursor's table would fail a transaction that then updates a hot row |
| Keep the operator tree, and resume it in a new statement | Chosen |

The executor already pulls rows, so a suspended query is only its cursors and its frame. Since each fetch is a statement with a final reply,
sequence values, settings, interrupts, reply barriers and replay needed no state in the frame, although the design had expected it.

## Details

- A fetch reads at the frame's snapshot, but its locks advance the transaction's. At SERIALIZABLE its reads are validated between the two.
  A transaction without writes therefore keeps its snapshot through an advisory lock while a query is suspended. A frame that lags
  by a quarter of the history limit moves to the transaction's snapshot, where all its reads so far hold.
- Functions get the catalog of each fetch. With that of `DECLARE`, `nextval` would draw from the old storage of a restarted sequence.
- The iterators of a non-blocking attempt cannot read the disk, so a started scan is suspended only on a worker.
- An immutable query reads ahead, and a single-row plan looks for its end. So a small result still takes one request and can run
  on the session's node. A row's error waits for its fetch.
- Close sends nothing until the next statement, so it cannot fail, and `COMMIT` makes it unnecessary.
- PostgreSQL refuses DDL on the table of an open cursor. The frame keeps the old plan and storage, so there was no reason to.

## Costs

- A locking cursor now gets 40001 at SERIALIZABLE for a row that changes before its fetch, as in PostgreSQL. It used to lock ahead.
- A partly read query with a stable or volatile function moves its transaction to the coordinator, and takes a round trip for each fetch. Not measured.
- At READ COMMITTED, a fetch after a failover gets 40001. A bound query used to continue with a newer snapshot.
- The coordinator keeps `PAUSE_AT_ROW_LIMIT`, `hideWritesSince` and `keepSnapshot` for sessions at cluster version 3.
