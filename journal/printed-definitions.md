# Print definitions by binding their stored text

- Area: SQL
- Decision: The catalog keeps compact text. Printing binds it, writes the implicit casts and the resolved names into the tree, and uses PostgreSQL's layout
- Measured: Of 2,871 definitions of 12 public schemas, 137 were printed differently from PostgreSQL; now none. Regression statements that differ in printed views and indexes fell from 77 to 17

## Problem

`CHECK (status IN ('a', 'b'))` was printed as written, where PostgreSQL prints `((status)::text = ANY (...))`, and a view was one line.
Schema tools compare that text, and it was the largest class of [silent differences](regression-suite-differences.md).

## Options

| Option | Verdict |
|---|---|
| Store the explicit form | It needs a migration, and `ALTER COLUMN TYPE` would have to remove casts. Not built |
| Print the bound expression | The binder expands `BETWEEN`, `IS TRUE` and row comparisons, and a plan has no clauses. Not built |
| A second printer for PostgreSQL's layout | It would repeat the precedence rules, which decide whether a dump is right. Not built |
| **Bind the text, rewrite its tree, and give the printer a style** | Chosen. `ImplicitCasts` already recorded casts by node, for changes of type |

A view is bound twice: once for its casts, and again for its names. If either fails, its stored text is printed, so a dump never fails.

## Tests of meaning

Equal text needs PostgreSQL to compare with, but equal meaning matters more, since dumps use this text. We made a view of each of 4,755 queries of the regression
suite, created copies from both printed styles in Quorate and in PostgreSQL, and compared their rows. 37 differed. 29 call volatile functions,
7 follow settings or tables that only PostgreSQL had, and one was a fault: a domain was cast to its base type under `@>`, which has no such operator.
Random expressions later found [two more faults](bugs/printed-in-list-changes-meaning.md).

## Wrong guesses

- `BETWEEN` is not flattened into the `AND` around it. PostgreSQL only omits the parentheses in its pretty style.
- Not every cast of our binder exists in PostgreSQL, which has operators for mixed integers, floats and dates, and gives no type to a literal argument of `concat`.
- A test of `pg_depend` seemed to fail because of the new printer. It had found that a copied database kept the template's OIDs in the names of its hidden views,
  so `DROP ... CASCADE` failed there.

## What still differs

PostgreSQL prints present names, and renames a table that an outer query also uses. Ours [restore the old names with aliases](stored-definitions.md#views).
A statement of a standard body keeps its text if it reads a relation, because the printer has no DML, and a `CASE` after `RETURN` has line breaks.
