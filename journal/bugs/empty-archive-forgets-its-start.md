# An archive that was interrupted before its first event began again later

Status: fixed

**Found by** a developer (a model), from an untested lead.

**Symptom.** The only source of a new archiver was killed at its first read of the log, and two backups were taken before it returned. The archive then continued
only the second: `quorate verify` reported "the archive is incomplete" for the first.

**Cause.** While the archive was empty, each connection chose its first LSN again, although the nodes were holding the log from the reported one. A crash of the archiver before
its first sync left the same state.

**Fix.** An empty archive starts at the position that it has reported, and prefers a node that has it. If no reachable node does, it starts as a new archive does.

**Cost.** None.

**Test.** `PointInTimeRecoveryIT.archiveThatWasInterruptedBeforeItsFirstEventKeepsItsStart`.
