# How SQL values are represented

- Area: SQL
- Decision: Plain objects, with one class for each family of types
- Measured: Over 34 function workloads, a median of 0.78 times PostgreSQL's time

## Problem

Every row that the executor touches is an array of values, and every function takes and returns
them. The representation fixes the cost of a prepared point statement (the budget is about 3 µs in
the SQL layer) and the amount of code in several hundred overloads.

## Options

None of the alternatives was built; they were rejected on paper.

| Option | For | Against |
|---|---|---|
| A `Value` class for each type, as in H2 | A value knows its type | A second object around every string and decimal; int4 to int8 allocates |
| Primitive slots, or column vectors | No boxing | Two or three entry points for each function, and the workload is single rows |
| The natural JDK class for each type (`Integer`, `LocalDate`, `Instant`) | Familiar | Nine mixed-width overloads for each integer operator; no infinities; `Instant` is not the wire value |
| **Plain objects, with one class for each family** | See below | A value does not know its type, so `DataType` travels beside it |

## Choice

Every integer width, OID, date, time and timestamp is a `Long`; both floats are a `Double`. So a
widening cast is the identity and the binder drops it, `int4_column = $1::bigint` uses the index with
no conversion, and ordering, hashing and both codecs switch on 13 representations, not on 40 types.
`timetz`, added later, also fitted in a `Long` (38 bits of UTC time, 18 of offset), and so needed no
change to the codecs.

The type modifier is part of `DataType`, where PostgreSQL passes it separately. A cast then has one
target, and cannot forget its rounding.

Overloads are declared by a signature string and a lambda, and resolved once by PostgreSQL's rules.

## Timing beside PostgreSQL 15

`benchmarks/functions.sh`, 200,000 rows, best and worst of three alternating runs, in ms. One node, on
a 32-core virtual machine whose load average was 20 to 35 from other work, so trust only large ratios.
The first version was faster than or level with PostgreSQL on most of the 34 workloads, for
example integer sums (13-19 against 44-48) and `md5` (52-58 against 270-283). These were the gaps.

| Workload | Before | After | PostgreSQL | Change |
|---|---|---|---|---|
| `to_char` of a number | 903-944 | 117-193 | 89-96 | Cache the parsed template |
| `to_char` of a timestamp | 390-586 | 138-152 | 88-152 | The same |
| Interval input | 278-313 | 57-70 | 77-84 | No regex for "90 minutes"; no `BigDecimal.remainder` |
| `ln` of a numeric | 270-296 | 75-100 | 50-85 | Divide out a `double` estimate in place of repeated square roots |
| `format` | 210-265 | 62-79 | 85-114 | No regex for `%s`, `%I`, `%L` |
| Array `@>` | 132-136 | 34-69 | 66-71 | Loops in place of streams |
| 2,000 `substr` calls on 100,000 non-Latin characters | 223-313 | 4-51 | 11-18 | Count code points only up to the position |

With all of these and the work accounting described below, Quorate's best time was at most
PostgreSQL's on 25 of the 34 workloads. The median ratio was 0.78 and the worst 1.64 (`regexp_replace`).

Not fixed: arithmetic on a 100,000-digit numeric with its input and output (74-118 against 2-3; a
`BigDecimal` is binary, PostgreSQL's digits are decimal), and a regular expression with no literal
prefix over 29 MB (394-403 against 148-154; RE2/J has no DFA).

## Regular expressions

`java.util.regex` backtracks, so `(a+)+b` takes exponential time, and it prefers the first
alternative where POSIX prefers the longest. RE2/J is linear and has a longest-match mode. The price
is that back references and lookaround are refused. It was later replaced: see [postgres-results.md](postgres-results.md).

## Limits: a wrong guess

The first version checked the result length in the functions that obviously amplify (`repeat`,
`lpad`, `replace`). That was thought to be enough. Two one-line queries then ended a node with an
out-of-memory error:

- `array_fill('1e2000'::text, ARRAY[10000000])::numeric[]`: every element is short, and the cast expands each.
- `quote_literal` nested seven times around 50 million quotes: each call only doubles.

Two more could not be canceled: a regular expression over 20 million characters, and `SIMILAR TO`
with 20 million `%`, whose translation was accidentally quadratic. Now one wrapper, `WorkAccounting`,
checks and charges the arguments and result of every call with a variable-length type; array mapping
and JSON parsing add up estimated sizes; and the limits shrink with the heap.

A mutation test of the parsers took 30 s, which showed that a short exponent could expand to 131,072
digits and that the JDK parses digits in quadratic time. With a cap on implied zeros and parsing by
halves it takes 2.4 s.
