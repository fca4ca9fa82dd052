# A stalled consumer delayed the other slots of its node

Status: fixed

**Found by** an independent tester (a model), with `stalled_consumer_throttles_other_slots.py`.

**Symptom.** While one consumer did not read a row of 34 MiB, each row of 2 MiB of another slot took 30 s.

**Cause.** A stream kept its permits and its whole reservation until its client had read the message.

**Fix.** A stream returns its permits when a write has waited for 1 s, and shrinks its reservation to the unsent bytes once its events are garbage.
It drains its output before it queues. A stream for which the budget has no room retries without permits, so smaller rows pass it.

**Other options.** Returning only the permits was rejected without measurement: every stream reads the wide row, and two reservations for it exceed the budget.

**Cost.** A stream gets 53200 from a full budget only after 10 s. The unsent message stays reserved: beside one of over a third of the
budget, an equally wide row of another slot does not fit until the stalled stream ends.

**Test.** `ReadAdmissionTest` and `SlotIT.sendsAWideUpdateBesideAStalledConsumer`.
