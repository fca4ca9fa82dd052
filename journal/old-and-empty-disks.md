# Old and empty disks

- Area: Replication and failover
- Decision: A restarted node votes only with a high-water mark or after catching up
- Measured: Without the mark's check, 200 of 2,000 simulator seeds fail

## Problem

A, B and C hold a commit. C comes back with an empty disk, or with yesterday's image, and elects D
together with E. The commit is lost, although only one node failed. An old image is the hard case,
because nothing on it looks wrong.

## Options

| Option | Why not, or why |
|---|---|
| Trust any valid disk, as Raft does | Loses the commit above. With the high-water mark's check removed, 200 of 2,000 simulator seeds fail |
| A wiped node rejoins under a new ID | Needs an operator, and does not notice an old image |
| Every restart recovers from a majority, as in Viewstamped Replication | Three `kill -9` at once stop the cluster for good, and each restart counts as a fault for longer |
| That, with crash vectors, a proof in memory-backed storage, and a unanimous election as the fallback | Chosen |

The chosen rules were derived on paper:

1. A restarted node is unproven. A majority of the others records its new incarnation and tells it the
   term; it then copies the log to where the coordinator had it in memory.
2. Votes and acknowledgments carry the crash vector, so those of an earlier incarnation stop counting.
3. A node whose log contains its high-water mark is proven at once.
4. An election needs a majority of proven voters, or every voter. A majority of empty disks never elects.

## What broke

**Rule 4 is unsafe as written.** Found while working out the implementation, then reproduced in
`RecoveryTest.unanimityDoesNotCountVoteFromBeforeAnotherVotersRestart`:

1. Y, unproven, stands for term 2. C and X vote for it; the requests to A and B are delayed.
2. X wins term 3 with A and B, and commits on those three.
3. A and B are rolled back, X is cut off, and the delayed requests arrive. A and B vote for Y.

Y now has all five votes and lacks the commit, with only two old disks. X's vote is genuine, but older
than the restarts. My first repair was to make a node register with a majority before voting. That
fails, since A can register with B, C and Y, none of which knows term 3. The rule now is that each
vote of a unanimous election must carry every voter's current incarnation. It costs no round, because
the pre-vote has already spread the vector.

**Rule 4 also stops a young cluster for good** (seeds 2251, 2923 and six more of the first 5,600). If
power fails just after the bootstrap, most nodes may be empty although they lost nothing. A node that
voted in a bootstrap now records that, and counts as having data. The flag first ended when the node
saw a commit; seed 37377 had a coordinator commit on its followers with its own disk stalled and empty.
It now ends with the node's first synced event.

**Rule 1 does not say whose answers count.** They must be from proven nodes, and form a majority of the
best configuration among them, since the node's own may be obsolete.

**Rule 1 does not say how a node without memory picks a higher incarnation.** Asking first costs a
round, so it takes the wall clock with 20 random bits, and starts again if any peer knows a higher one.
Adopting that higher number instead would be unsafe: a minority may know it, so that the next restart
could pick a lower one and leave this one's votes counting.

**An unproven candidate needs unanimity**, even if three proven nodes support it. This is a precaution
against standing in a term that its earlier incarnation used; no failure without it was demonstrated.

**One addition was wrong.** A node that became proven recorded a vote for its coordinator, in case it
had forgotten one. The simulator caught a held vote leaving with another name on disk. The record is
unnecessary: the node has synced that term's opening event, so it outranks every rival of the term.

## What held

Rules 1 to 3 had no safety violation in any run of [the simulator](simulator.md). That is evidence, not
proof, and it is uneven. Each rule was broken in turn:

| Broken rule | Failing seeds of 2,000 | Scripted test fails |
|---|---|---|
| Proven before catching up | 212 | Yes |
| Any high-water mark is proof | 200 | Yes |
| The crash vector is ignored for acknowledgments | 91 | Yes |
| An unproven vote counts toward a majority | 34 | Yes |
| An unproven acknowledgment counts | 0 | Yes |
| Proven without registration | 0 | Yes |
| A stale vote counts toward unanimity | 0 | Yes |

The last three need four or five coincidences, and only the scripts reach them. A fourth hole of that
depth would have been missed by the random runs too.

## What remains

Three disks that are rolled back together look like a power loss, and a virtual machine that is
restored with its memory brings a matching high-water mark. Neither can be detected from inside.
