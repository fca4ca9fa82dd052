# A committed wide UPDATE stopped its slot

Status: fixed

**Found by** an independent tester (a model), with `committed_wide_update_stops_slot.py`.

**Symptom.** At `--memory 2g`, an UPDATE of a row of 44 MiB with `REPLICA IDENTITY FULL` got 53200 on every node. 8459effd streamed it.

**Cause.** The encoder reserved three times the whole message, which has both rows in hexadecimal.

**Fix.** The sender links a large value into the message instead of copying it, and the encoder drops each value once it is encoded. The stream
reserves the message once, or the multiple for its largest value if that is more.

**Other options.** A smaller multiple alone would have left the copies of the growing buffer outside the budget.

**Cost.** None measured.

**Test.** `SlotIT.sendsAWideUpdateBesideAStalledConsumer`.
