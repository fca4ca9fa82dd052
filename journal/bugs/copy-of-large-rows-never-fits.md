# A subscription never copied a table of several large rows

Status: fixed

**Found by** an independent tester (a model), with `copy_of_large_rows_never_fits.py`.

**Symptom.** At `--memory 1g`, a table with six values of 32 MiB got 53200 at each attempt. 8459effd copied it.

**Cause.** Each row briefly reserved three times its size, though the COPY statement still held its own reservation for those copies.

**Fix.** A row of COPY reserves one copy from the start.

**Cost.** None measured.

**Test.** `PublisherFaultIT.copiesTablesOfLargeRows`.
