# A definition keeps an operand's domain where PostgreSQL has the base type

Status: open

**Found by** a developer (a model), as the cost of [two](upgrade-changes-stored-nullif.md) earlier [fixes](comparison-infers-array-domain.md).

**Symptom.** In views, table definitions and immutable routines, the null of `NULLIF` passed as an element of a `NOT NULL` domain. `sizes =
'{1.54}'` matched `{1.5}`.

**Cause.** Stored keys and values had those results, so definitions kept the earlier rules.

**Fix.** Only for new views and standard bodies; see below. Three attempts were undone. Each gave definitions the base type from cluster version 5. The first two repaired the stored results
and [missed or overwrote some](../cluster-version-5.md#the-raise). The third (790998d5) wrote the earlier types into table definitions as casts,
and an independent tester (a model) found five bugs in it:

| Script | Cause |
|---|---|
| `raise_cast_refuses_null_of_nullif.py` | The cast ran a domain's check on the null, so writes got 23514 |
| `raise_misses_parameter_default.py` | A parameter's default got no cast, so an index missed rows |
| `raise_casts_shared_literal_once.py` | `BETWEEN` binds one literal to two domains, and it got one cast |
| `raise_cast_prevents_attach_partition.py` | The rewritten check no longer matched the original text |
| `dump_after_raise_refuses_own_rows.py` | The printed text selected another overload. The [printer](printed-nullif-selects-base-overload.md) had a part in that |

Those were worse than this bug. The fourth attempt rewrites nothing: a view, a policy or a standard body that is not `IMMUTABLE` stores whether it was created at version 5, and then has
PostgreSQL's types. `CREATE OR REPLACE VIEW` keeps the earlier rule if a column's type needs it. A literal that a domain rounds is printed with that domain, so a restored definition rounds it too.

Table definitions and `IMMUTABLE` routines keep the rules of 8459effd at every version. A restore would give a flag's new value to an old check, which could then refuse its own rows, and
`NULLIF` of the earlier type has no printed form: a cast runs the domain's checks on the null.

**Cost.** A restored view or standard body has PostgreSQL's `NULLIF`, and so can select another overload than its original.

**Test.** `DomainValueTest.comparandOfArrayDomainInCheckHasBaseType` is expected to fail. `nullIfInDefinitionHasBaseType`, `comparandOfArrayDomainInViewHasBaseType` and
`Version5ResultsTest.onlyNewViewsAndStandardBodiesHaveBaseTypes` show the fix. `nullIfInDefinitionKeepsOverloadOfEarlierReleases` demanded the bug of a new view and a new standard
body; the last test now demands it of earlier ones. `Version5ResultsTest` has the cases of the five scripts.
