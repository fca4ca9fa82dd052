# A transaction of the size that the docs promised gets 54000

Status: open

**Found by** an independent tester (a model): `transaction_limit_below_documented.py`.

**Symptom.** At `--memory 2g`, transactions of 90% of the sizes in docs/compatibility.md got 54000. Per GiB, those were 900,000
narrow rows, 140 MB inserted and 95 MB updated (X6).

**Cause.** The code follows the formula in docs/limits.md, which allows less.

**Fix.** None. The page now has sizes that were measured to commit at `2g`: per GiB, 750,000 narrow rows, 115 MB inserted and 78
MB updated. That lowers the promise, and the script still fails. The limit is already 90% of the budget, so the old figures need a
smaller representation of writes, or memory that keeps the node alive.

**Cost.** None.

**Test.** `TransactionSizeTest.sizeThatAnEarlierReleaseDocumentedCommits`, expected to fail.
