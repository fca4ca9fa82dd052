# A transaction of the size that the docs promised got 54000

Status: fixed

**Found by** an independent tester (a model): `transaction_limit_below_documented.py`.

**Symptom.** At `--memory 2g`, transactions of 90% of the sizes in docs/compatibility.md got 54000. Per GiB, those were 900,000
narrow rows, 140 MB inserted and 95 MB updated (X6).

**Cause.** The sizes date from a heap of 60% of `--memory`. The heap became a half, and the limit stayed at 45% of it.

**Fix.** The limit is 54% of the heap, which is the former 27% of `--memory`. A transaction still reserves at most 90% of the budget,
or each small request would shed it. Only one transaction can be in that state, so at most 9% of the heap is outside the budget, where
the heap monitor covers it. A larger budget was rejected, since it would let every overload fill more of the heap. The first
attempt only lowered the figures in the docs.

On three nodes beside a short writer, at load averages of 60 to 110, the full sizes committed at `2g` (G1) with no full collection, and a
peak resident size of 1,452 MiB. At `6g` (ZGC) the wide insert, the update and five of six narrow inserts committed. No run had an
election or an allocation stall.

**Cost.** ZGC has no compressed references, so there the narrow rows take about 70% of the heap, and 85% if the transaction then scans,
which indexes its keys. One of four such transactions got 53200, during a collection of 34 s. A transaction that needs the added size
is as exposed to shedding as the largest one was before.

**Test.** `TransactionSizeTest`, for all three sizes and a budget in proportion.
