# A rebuild never ended if the rows changed faster than the snapshot rate

Status: fixed

**Found by** the design of rebuilds (a model), as KC9, and reproduced in the test below.

**Symptom.** With a log limit below one round's log, each complete checkpoint was already too old, for the test's whole minute.

**Cause.** Every round ran at `--snapshot-rate`, and had as much to send as the one before.

**Fix.** A source doubles its rate each time the same receiver returns to update a complete checkpoint. So a rebuild converges wherever the network and disks outrun the
changes, which any method needs. The wait for a dead source is as documented; a transfer by key ranges, which could continue from another node, is still not built.

**Cost.** Later rounds exceed `--snapshot-rate`. Their effect on latency was not measured.

**Test.** `RebuildConvergenceTest`.
