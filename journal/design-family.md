# The replication design family

- Area: Replication and failover
- Decision: Raft's rules over interleaved transaction events, in a state machine with no I/O
- Measured: At most 15% of the protocol thread at 300,000 events a second

## Problem

The required mechanism is eager replication with a majority commit, transaction IDs and statuses in
the log, a transaction table on every node, and a coordinator that holds the most complete log of a
majority and then redoes or undoes what was in flight. Several known designs fit that description in
part. Taken literally it is also unsafe in two places, so the choice is which family supplies the
missing rules.

## Options

Only the chosen one was built. The others were rejected by reasoning, and have no numbers.

| Family | Commits when | After a failure | Why not |
|---|---|---|---|
| Two-phase commit over all copies | Every copy agrees | In doubt until the coordinator returns | One slow replica stalls all commits |
| Postgres-R | The write set is delivered in total order | Group membership | Ships a 5,000-row batch at commit, and needs a consensus layer underneath anyway |
| Viewstamped Replication | A quorum has prepared | The next node in rotation fetches the best log | A laggard may have to copy thousands of events inside the outage |
| Zab | A quorum acknowledges in order | Election, then a synchronization phase | Equivalent to the choice below, with one more phase |
| Semi-synchronous with ranked failover | One replica has the event | An outside tool compares transaction sets | Without terms, a deposed primary's tail looks most complete |
| Raft with whole transactions as entries | A majority holds an entry of the current term | The best log wins | No transaction table, and a batch is shipped at commit |
| ARIES | The commit record is forced | Analysis, redo, undo | One node; its undo needs before-images |

## Decision

Raft's election and commit rules, over a log of interleaved transaction events, with ARIES's table
derived from that log and Viewstamped Replication's recovery for nodes that lost state.

- **"Most complete" is (last term, last LSN).** With the vote rule changed to length, 20 of 2,000
  simulator seeds failed; the first one reported elects a coordinator that lacks a committed event.
- **"Three of five" holds only for the current term.** `CommitTest` copies an earlier term's commit
  record to four nodes and then lets the fifth overwrite it. So a term opens with an event of its own.
- **That opening event is the takeover's decision.** It has to be committed before anything is served
  in any case, so redo and undo cost no further round.
- **The winner's log decides; the voters' tables only cross-check it.** Adopting a commit record that
  only a voter holds would need that voter's log to be better, and then it would not have voted.
- **Undo drops a buffer.** Uncommitted rows never reach the row store, so there are no before-images.

The protocol is a state machine with no I/O, because that is what a seeded simulator needs.

## Cost

The design ships each statement's writes, so the ledger has about seven events per transaction. To
keep that cheap, inputs only change state and one flush step batches the effects, and `ACTIVE` events
ride with the next deciding event.

Five replicas in one thread, with real encoding, decoding and checksums but no sockets or disks;
100-byte payloads, 150 interleaved transactions, 2.8 million events a run, four alternating runs
each, on a shared 32-core virtual machine at a load average of 25:

| Events per flush | Coordinator, ns per event | Follower, ns per event |
|---|---|---|
| 280 | 427, 349, 318, 290 | 172, 155, 151, 149 |
| 28 | 460, 486, 495, 471 | 200, 221, 226, 207 |

At 300,000 events a second that is at most 15% of the coordinator's protocol thread, so the table
stayed a `HashMap` of immutable entries.

## A wrong guess

The table keeps an undo record per event, so that a cut can roll it back. They were first released
when the applier received the event, on the assumption that apply lag is bounded. It is bounded only
on a majority: a follower with a hung applier would have kept every record, without limit. This was
found by reading, as the simulator's runs are too short to exhaust memory. The records are now also
released past the longest tail that backpressure allows.
