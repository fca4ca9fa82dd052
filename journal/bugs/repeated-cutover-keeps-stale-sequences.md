# A repeated cutover kept stale sequences, and sent a late write back

Status: fixed

**Found by** an independent tester (a model), with `repeated_cutover_keeps_stale_sequences`.

**Symptom.** Two rows had one serial number, and the source got the late row twice.

**Cause.** A repeated cutover assumed that the subscription had applied nothing since the first. With the subscription enabled, it waited
for the slot forever.

**Fix.** The state records the position of the cutover. At any other, the command disables the subscription, compares the tables, and starts
again only if they are equal. It also does so if `--reverse` is new. A sequence that the cluster has used never moves back.

**Cost.** That repetition compares twice, once while writers are stopped.

**Test.** `MigrateCommandIT.cutoverStartsAgainAfterALateWrite`.
