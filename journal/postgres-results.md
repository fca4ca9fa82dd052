# Functions that silently gave other values

- Area: SQL
- Decision: An own regular expression automaton, rewritten templates and correctly rounded floats
- Measured: Differences in `exp`: from 1,096 of 20,599 arguments to 12

The compatibility page listed differences such as "`to_number` takes the digits of its input wherever
they are". An application does not read that page, so each had to match PostgreSQL or get 0A000. Every
change below was compared with PostgreSQL 15 and 18 on generated inputs; a result counted as right if
it equalled either.

## Regular expressions

RE2/J has ASCII word boundaries only, and chooses groups by Perl's order. PostgreSQL first fixes the
whole match, longest or shortest by the pattern's first quantifier, and then splits it top-down.

| Option | Outcome |
|---|---|
| Refuse `\y` on non-ASCII text, and non-greedy patterns | Breaks `<.*?>`, and an ambiguous group such as `(a\|ab)(c\|bcd)` cannot be detected cheaply |
| RE2/J for the match, own code for the groups | Needs an automaton anyway, and leaves the boundaries wrong |
| An own automaton, simulated forward and backward | Chosen |

Of 25,000 generated patterns with groups, 12 differed. Of the 10 that were inspected, 7 are too complex for
PostgreSQL, and 3 repeat an empty group `(){1,1}?`, which is NULL here and empty there. None of 25,000 strings of
random syntax and 5,000 `SIMILAR` patterns differed. Over 200,000 code points, the classes differ for 43 characters whose
properties changed between Unicode versions.

CPU milliseconds for 500,000 rows, runs 2 to 4, on a loaded machine:

| Workload | RE2/J | First version | With a literal prefix |
|---|---|---|---|
| `md5(n) ~ '[a-c]{3}\d+$'` | 810-1,100 | 530-740 | 590-1,020 |
| `regexp_replace` with a group | 760-950 | 770-820 | 660-890 |
| A word that 250 characters do not contain | 140-150 | 1,130-1,250 | 190 |

The wrong guess was that skipping by a set of first characters would do; `String.indexOf` is vectorized.

## Templates

The first implementation followed the manual, which omits most rules: a digit position consumes one
byte whatever it is, a date field that is zero counts as absent, and output ends when the digits do.
After the rewrite, 15,000 inputs each for `to_char` of numbers and `to_number` had no difference, and
`to_date` and `to_timestamp` had one (`J` with `DDD`, an error here).

`TZ` printed the JDK's names, such as BRT for -03. Accepting a JDK name only if the IANA database has
it with that offset still left 18 wrong answers over all zones in 2026, and 186 in 1944. A 13 KB table of the
database's names, with the year from which each zone's are valid, left none, and refuses the rest.

## Floats

"The last bit may differ" hid that `power(10::float8, -5)` was 9.999999999999999e-06. glibc's functions
are nearly always correctly rounded, and `StrictMath`'s are not. Calling the C library would match best, but
nodes with different libraries would then disagree on index keys. `RoundedMath` uses 106-bit arithmetic.

| Differences from glibc in 20,599 arguments | `StrictMath` | `RoundedMath` |
|---|---|---|
| `exp` | 1,096 | 12 |
| `ln` | 866 | 2 |
| `power(x, 2.5)` | 2,036 | 20 |
| `sin`, `cos`, `tan` | 345, 370, 466 | 18, 14, 47 |
| `atan2` | 2,630 | 4 |

`log10` (343), `cbrt` (11,189), `sinh` (283), `cosh` (724) and `tanh` (11) still use `StrictMath`.

## The C collation

Refusing non-ASCII text under `C` would have broken catalog queries on non-ASCII names, and existing
indexes. The collation is instead an annotation of `DataType` outside its equality, so slots and catalog
columns carry it and no cast is inserted for it. A function's C variant has another name, so an index on
`lower(x)` does not serve `lower(x COLLATE "C")`.

## Set-returning functions

PostgreSQL expands them after the sort only if there is an `ORDER BY` and no key contains one. Allowing
them in a window's keys looked free, but PostgreSQL expands a call again when it is only part of such a
key. The generated queries showed that, and the refusal stayed.
