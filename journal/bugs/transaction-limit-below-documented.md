# The documented size of a transaction was above the real limit

Status: fixed

**Found by** an independent tester (a model), with `transaction_limit_below_documented.py`, and as X6.

**Symptom.** At `--memory 2g`, transactions of 90% of the sizes in docs/compatibility.md got 54000.

**Cause.** Those figures contradicted the formula in docs/limits.md, which the code follows, and the figures in the
changelog.

**Fix.** Only the page changed, so the script still fails. It now has sizes that were measured to commit at `2g`: per
GiB, 750,000 narrow rows, 115 MB inserted and 78 MB updated. The limit is already 90% of the budget, so the old figures
would need memory that keeps the node alive. That promise wins.

**Cost.** None.

**Test.** The script with the new figures. No test was added, since no code changed.
