# A long privilege list ended the node

Status: fixed

**Found by** an independent tester (a model): `privilege_list_ends_node.py`.

**Symptom.** `has_table_privilege` with 16 million items ran the heap out.

**Cause.** `String.split` made a string of each item, in no budget. `to_regprocedure` and the vector types did the same; network
addresses are bounded by their pattern.

**Fix.** `Texts.splitList` stops at a limit with 54000: 1,000 privileges, 100 argument types or 10,000 vector elements.

**Cost.** None.

**Test.** `ListArgumentTest`.
