# `COPY TO` in SJIS wrote a yen sign as an unescaped backslash

Status: fixed

**Found by** an independent tester (a model), with `copy_to_sjis_emits_unescaped_backslash.py`.

**Symptom.** In SJIS and EUC_JP, `¥100` loaded again as `@`, and a value that ended in `¥` absorbed the next row.

**Cause.** Lines were escaped in UTF-8 and converted afterwards, and those encodings map the yen sign to 0x5C.

**Fix.** `RowWriter` first replaces each value by what the encoding makes of it. PostgreSQL writes the same file in SJIS, and gives 22P05 in EUC_JP.

**Cost.** Two more conversions of each value, in encodings other than UTF-8. Not measured.

**Test.** `CopyTest.characterThatBecomesAsciiIsEscaped`, for every encoding and every character that it maps to ASCII.
