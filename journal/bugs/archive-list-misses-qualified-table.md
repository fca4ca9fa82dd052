# `archive list --table` missed the transactions of its table

Status: fixed

**Found by** an independent tester (a model), with `archive_list_table_misses_transactions.py`.

**Symptom.** `--table public.item` printed that no transaction matches. So did `--table item` if the archiver's search path lacked `public`.

**Cause.** The archiver stored the text of each table's `regclass`, which depends on its search path, and the command compared that text with the option.

**Fix.** A stored name has its schema unless that is `public`, and the comparison ignores `public.` on both sides. If nothing matches, the
command prints the tables that changed in the period.

**Cost.** None. A name that an earlier archiver stored without another schema stays so for a table that was since dropped or truncated.

**Test.** `PointInTimeRecoveryIT.listsATableByEitherNameUnderAnySearchPath`.
