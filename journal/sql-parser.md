# The SQL parser

- Area: SQL
- Decision: A recursive-descent parser with no backtracking
- Measured: 1.9-4.4 µs for a ledger statement, against JSqlParser's 54-130

## Problem

Applications must run unchanged, so the parser has to accept what PostgreSQL accepts and build the
same tree. A precedence mistake is a wrong result with no error. Clients that inline their values
(psycopg2, `pgbench -M simple`) also send a new text for every statement, so parsing is on their
per-statement path, and the text is untrusted input.

## Libraries

The design study tried each library on 100 ordinary PostgreSQL statements and 16 precedence probes.
These are its figures; they were not measured again.

| Candidate | Parsed | Precedence right | Other |
|---|---|---|---|
| ShardingSphere 5.5.3 | 88 | 6 | |
| JSqlParser 5.4 | 87 | 11 | 54-130 µs a statement; rejects BEGIN and COPY |
| Druid 1.2.28 | 69 | 11 | |
| H2 2.5.252 | 44 | | matched PostgreSQL on 18 of 30 edge cases |
| Calcite 1.42 (Babel) | 25 | 9 | 18 ms to plan; integer overflow wraps |
| libpg_query | 100 | 16 | native, with no binding on Maven Central |

No Java library gets precedence right, and the one that does would need a native build for each
platform. So the parser is ours: recursive descent with precedence climbing.

## Decisions

**No backtracking.** After `((` the next token does not say whether an expression, a query or a join
has begun. Trying one rule and then another is exponential in the nesting depth. Instead the inner
text is parsed as an expression; if that turns out to be a lone subquery and `UNION`, `ORDER` or the
like follows, it continues as a query. Four tokens of lookahead cover everything else.

**The limit is on the tree's height, not on the parser's recursion.** `1+1+...+1` is parsed by a
loop, yet makes a tree as deep as it is long, and the binder recurses over it. Counting each chain
separately is not enough either: 20 nested parentheses with a chain of 100 in each make a height of
2,000. The token stream tracks the height of what the current rule has built. `AND` and `OR` chains
are flattened, so a condition with 50,000 terms has a height of 3. At the limit of 1,000, parsing,
printing and rewriting fit in a 1 MiB stack. The generated `equals` of the records did not, in a cold
JVM, so a stack overflow must still be reported as 54001.

**Positions are all equal.** `GROUP BY a + 1` has to match `a + 1` in the select list. Rather than
write `equals` for 30 records, the position is a component whose own `equals` is always true.

**Traversal uses reflection over record components.** It replaces a visitor with a case for each
node, and cannot forget a child. It runs only when a statement is planned.

**The printer adds only the parentheses that precedence needs.** Defaults, checks and views are
stored as text. Parenthesizing everything is simpler, but each pair counts toward the height, so a
long chain that was accepted once could not be read back.

## Speed, and the literal normalizer

Thread CPU time for one statement, over 100,000 calls, in the three rounds after warm-up. The machine
was shared and heavily loaded.

| Ledger statement | Length | Parse, µs | Normalize, µs |
|---|---|---|---|
| `UPDATE inventory` | 82 | 1.86, 1.86, 1.89 | 0.60, 0.59, 0.58 |
| `INSERT INTO shipment` | 199 | 3.34, 2.96, 4.40 | 1.29, 1.37, 1.30 |
| The tracking join | 180 | 3.61, 3.74, 3.66 | 1.18, 1.25, 1.24 |

The normalizer replaces literals by typed parameters in one lexical pass, and the result is the key of
a cached plan. It saves only about 2 µs of parsing; its purpose is to skip binding and planning.

It does not understand the statement, so it is built to fail safely. A parameter where the grammar
needs a constant (`varchar($1)`) makes the template invalid, and the original is used. The dangerous
cases are those that stay valid with another meaning, and they are excluded by name: ordinals after
`ORDER BY`, `GROUP BY` and `DISTINCT ON`, and a sign, because `-2147483648` is an `integer` while
`-$1` would negate a `bigint`. That list proved incomplete; literal-templates.md has its replacement.

## Checking it

`SyntaxDifferentialIT` mutates the tokens of a corpus of statements and asks PostgreSQL 15 about each result.
Prefixing `SELECT 1 / 0;` isolates the grammar: a syntax error anywhere is raised first, and otherwise
the division stops the text before analysis, so no table has to exist.

The first run, of 20,073 statements, showed 42 disagreements. The parser had accepted a reserved word
as an option name or in a dotted setting name, `IN ROLE` in `ALTER ROLE`, and `SKIP LOCKED` with
`WITH TIES`. That last statement was in the corpus as a valid one. Later runs added a row as an index
key, a keyword as a function in `FROM`, and `NOT VALID` on a column constraint. Adding one statement to the
corpus changed the random sequence and the test failed again, so it was run with 300,000 mutations,
which found about ten more gaps, such as a window call in `FROM`. Now, of 300,075
statements, PostgreSQL refuses 268,246. The parser refuses all of those, 256,427 with the same message,
and 212 more. Most of the kinds seen are refused by PostgreSQL later, such as an expression as a type
modifier. Two are valid there: an operator keyword as an alias without `AS` (`SELECT a collate`), and a
common table expression named `recursive`.

`ParserFuzzTest` ran 1,000,000 token and character mutations with no exception other than an SQL
error, and every query that parsed printed as text that parsed to an equal tree.

Neither test could see one wrong result. Parentheses leave no node, so `(a[1:2])[1]` became
`a[1:2][1]`, a two-dimensional slice. Comparing values with PostgreSQL found it.
