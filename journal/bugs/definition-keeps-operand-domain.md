# A definition keeps an operand's domain where PostgreSQL has the base type

Status: open

**Found by** a developer (a model), as the cost of [two](upgrade-changes-stored-nullif.md) earlier [fixes](comparison-infers-array-domain.md).

**Symptom.** In views, table definitions and immutable routines, the null of `NULLIF` passed as an element of a `NOT NULL` domain. `sizes =
'{1.54}'` matched `{1.5}`.

**Cause.** Stored keys and values had those results, so definitions kept the earlier rules.

**Fix.** None; three attempts were undone. Each gave definitions the base type from cluster version 5. The first two repaired the stored results
and [missed or overwrote some](../cluster-version-5.md#the-raise). The third (790998d5) wrote the earlier types into table definitions as casts,
and an independent tester (a model) found five bugs in it:

| Script | Cause |
|---|---|
| `raise_cast_refuses_null_of_nullif.py` | The cast ran a domain's check on the null, so writes got 23514 |
| `raise_misses_parameter_default.py` | A parameter's default got no cast, so an index missed rows |
| `raise_casts_shared_literal_once.py` | `BETWEEN` binds one literal to two domains, and it got one cast |
| `raise_cast_prevents_attach_partition.py` | The rewritten check no longer matched the original text |
| `dump_after_raise_refuses_own_rows.py` | The printed text selected another overload. The [printer](printed-nullif-selects-base-overload.md) had a part in that |

Those were worse than this bug, so definitions and `IMMUTABLE` routines keep the rules of 8459effd at every version. A fix needs a rule version in each
stored expression, and a printed form for it.

**Cost.** As in 8459effd, a dump prints the array literal with the base type, so a restored definition does not round it.

**Test.** `DomainValueTest.nullIfInDefinitionHasBaseType`, `comparandOfArrayDomainInViewHasBaseType` and
`Version5ResultsTest.restoredCheckRoundsItsArrayLiteral` are expected to fail. `Version5ResultsTest` has the cases of the five scripts. Its tests of
the casts and of the index repair were removed with them.
