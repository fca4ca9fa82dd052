# A printed `IN` list or `BETWEEN` could reload with another meaning, or not at all

Status: fixed

**Found by** the developers, who compared random expressions with their printed text. No release printed this form.

**Symptom.** `exact IN (neighbor, rounded)`, with two `bigint` columns and a `float8` one, was printed with `exact::float8` in both comparisons,
so a restored view took 2^53 + 1 for 2^53. `n IN ((SELECT low FROM t), (SELECT high FROM t))` was printed with `ANY (ARRAY[])`, which no server accepts.

**Cause.** `ImplicitCasts` wrote a node's cast if it had recorded exactly one, although another comparison had used the node without a cast.
It also guessed from the syntax which values the binder had put into the array.

**Fix.** A cast is written only if every operator that took the node cast it, and the binder reports the indexes of the array's values.
`printed-definitions.sql` has both cases. About 1,500 more random expressions then kept their results, as did 463 views that c8213dc3 had stored, both as stored and as printed.

**Wrong guess.** Round trips of the regression suite's 4,755 queries seemed enough. They missed both shapes.
