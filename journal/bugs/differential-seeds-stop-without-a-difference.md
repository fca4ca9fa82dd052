# `DifferentialIT` stopped at seeds from 910001 and 920001

Status: fixed

**Found by** an independent tester (a model), as a lead without a script.

**Symptom.** A `MERGE` gave 21000 where PostgreSQL updated one row, and seeds 910017 and 920004 exceeded the limit on the error
rate.

**Cause.** The generator was wrong in both. After a lock wait, the `MERGE` fails only if a match that passes the recheck precedes
another, and a `FULL JOIN` has no defined order. With the source in either explicit order, the two databases agree. The error rate
is PostgreSQL's alone: a failed transaction gave 25P02 until the generator happened to end it.

**Fix.** Such a source is sorted in either direction, or has a condition that is the same for every match. A failed transaction is
rolled back within five steps, and the limit is unchanged. A seed has 60 reruns again, as before 3f31636.

**Cost.** None.

**Test.** `DifferentialIT`, with those seeds.

**Review.** An independent reviewer (a model) found `DifferentialIT` as strict as at d28f5e9. The seeds and limits are the same, up to four steps still follow each error,
and the `MERGE` is in a schedule that d28f5e9 lacked. Set-up scripts run one statement at a time, and each is still compared.
