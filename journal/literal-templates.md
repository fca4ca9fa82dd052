# Literal templates that mean what the original does

- Area: SQL
- Decision: The syntax tree and the binder approve each literal that becomes a parameter
- Measured: Differences from PostgreSQL: from 61 in one seed to none in 30

## Problem

A simple query's literals are replaced by parameters, so that it shares a plan. The lexical pass excluded
the dangerous cases by name, and the list was incomplete:

| Statement | Result | Cause |
|---|---|---|
| `SELECT to_char(d, 'YYYY-MM'), d ... GROUP BY ROLLUP (to_char(d, 'YYYY-MM'), d)` | Subtotals with a null month | `to_char(d, $1)` is not the key, so it was computed from the key `d` |
| `SELECT floor(random() * 50) ... GROUP BY floor(random() * 50)` | Duplicate groups | The same; the expression ran twice |
| `'2'::interval year` | `00:00:00` | A parameter is parsed without its type modifier |
| `'01' IN (an_int, a_text)` | Compared as one type | A parameter has one type; a literal gets one for each comparison |
| `1 / a > 0 OR 1 = 1` | 22012 | `$2 = $3` is not folded |

The differential tests used the simple protocol, but never repeated an expression or used an interval qualifier.

## Options

| Option | Verdict |
|---|---|
| More exclusions in the lexer | It cannot see that a select list has a `GROUP BY` later, nor a column's type. The next case would be missed too |
| Equal literals share a parameter | `1` and `01`, or two spellings of a date, are equal only after binding. It also makes a template for each pattern of coincidences |
| Keep quoted parameters `unknown`, and cast them at run time | Invalid input would be reported only if a row reached it, and validation predicates cannot parse times |
| Parse and plan everything | 32-71 µs for a point `UPDATE`, against about 2 (plan-cache.md) |
| **Let the syntax tree and the binder approve each parameter** | Chosen |

## Decision

A parameter differs from a literal in two ways, and each has one check.

1. **It equals nothing.** `ReplaceableLiterals` lists the clauses in which the binder compares no expressions. It is a
   list of what is allowed, so a new clause keeps its literals. If the candidate has other parameters, a second
   lexical pass leaves those literals in the text, and the statement still shares its plan.
2. **It is parsed once, as one type.** `StatementState` notes when an inferred parameter is bound again, is needed as
   another input type, or gets no type. That template is rejected, and the original text runs.

Both results are cached, with the statement and with the plan, and the executing node checks both, so a template from
a node of an earlier release is checked too. The lexer's own exclusions were deleted.

## Measured

Thread CPU time of `LiteralTemplate.create`, including the cache lookup; three rounds of 500,000 calls on a shared machine.

| Statement | Passes | µs |
|---|---|---|
| The ledger's `UPDATE inventory` | 1 | 0.74, 0.95, 0.80 |
| A grouped report with `GROUP BY 1 ORDER BY 1` | 2 | 2.34, 1.93, 2.03 |

Throughput was not measured. The new differential workload shows 61 differences in the first seed on c58b583, and none in
30 seeds now.
