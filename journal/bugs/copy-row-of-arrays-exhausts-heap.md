# One row of padded arrays ended each coordinator

Status: fixed

**Found by** an independent tester (a model), with `copy_row_of_arrays_exhausts_heap.py`.

**Symptom.** A `COPY` line of 1.2 MB with 60 fields of `char(3000)[]` ended the coordinator, and its repetition the successor.

**Cause.** Input was reserved by its length, which padding multiplies by 1,500. Each value was limited, but nothing summed a row.

**Fix.** `Values.reserveParsedRow` sums the parsed values of a `COPY` row, of parameters, of a row literal, of a JSON record and of a subscription's tuple.
A helper thread of `COPY`, whose reservation ends with its task, gives up a chunk past 2 MiB of values.

**Other options.** The first fix covered only parsers. The table of `MemoryGrowthTest` then showed that literals and the rows that `INSERT` computes had no sum either.
`UPDATE`, `VALUES`, defaults, generated columns, type changes and the arguments of aggregates had the same omission, and now call `Scalars.reserveRow`.

**Cost.** A type test and an addition for each parameter and computed column, also in short statements; not measured. The rest of a `COPY` is serial after a chunk that expands 16 times.

**Test.** `MemoryGrowthTest`.
