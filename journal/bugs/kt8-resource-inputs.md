# The earlier resource faults had been run again only in part

Status: refuted

**Found by** the developers, as KT8.

**Symptom.** Five of the nine inputs had not been run after the memory budget was added.

**Cause.** No defect. All nine pass unchanged at `--memory 2g`: eight on one cluster of five nodes, and
`cursor_fills_disk.py` on one node with a disk of 2,500 MiB. All nine passed again in that way at 5a7e49ae, with peak resident
sizes of up to 1,645 MiB.

**Fix.** None.

**Cost.** None.

**Test.** No new one.
