# One COPY field of 120 MiB ended the node

Status: fixed

**Found by** an independent tester (a model), with `wide_copy_ends_node.py`.

**Symptom.** At `--memory 2g`, a field of 120 MiB with one character beyond Latin-1 caused `OutOfMemoryError`.

**Cause.** [The fix for pg_dump](pg-dump-fails-on-large-bytea.md) raised the limit of a row to 129 MiB and reserved twice
the row. Decoding to UTF-16 allocates about eight times the row. `BinaryReader` reserved nothing, and an error's context
decoded the whole row again to show 100 characters.

**Fix.** `DelimitedReader` reserves memory for the decoded row before it splits it, and `BinaryReader` before it reads
each field. An error's context decodes only a prefix. The binary format keeps the limit of 129 MiB.

**Cost.** A row that the budget cannot cover gets 53200, also if it would have got 54000 later. The estimate is
conservative for encodings other than UTF-8 and for ASCII text in the binary format. Rows of 128 KiB or more are scanned
once more; the time was not measured.

**Test.** `CopyMemoryTest`.
