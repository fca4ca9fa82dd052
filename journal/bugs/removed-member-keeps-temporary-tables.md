# A removed member's temporary tables were never freed

Status: fixed

**Found by** an independent tester (a model): `removed_member_keeps_temporary_tables.py`.

**Symptom.** They stayed on every replica, and in every backup.

**Cause.** Each node collected only its own range of process IDs.

**Fix.** The coordinator also frees the claims of a node that was no member in two runs in a row. A node that is removed and added
again while it runs would then have sessions with emptied tables, so a session [checks its claims](readded-node-reads-freed-temporary-table.md), and ends
with 57P01 if they are gone.

**Cost.** The coordinator scans all claims every 5 s, and a session with temporary tables makes one more read after a failover;
not measured.

**Test.** `TemporaryStorageCollectorTest`.
