# ALTER COLUMN TYPE changed the meaning of a stored expression

Status: fixed

**Found by** an independent tester (a model), with `type_change_reinterprets_literal.py`. The default `'007'` of KL12
has the same cause.

**Symptom**: After `real` became `float8`, a partial unique index with `= '0.2'` accepted a row that it had refused. A
comparison with PostgreSQL showed the same for implicit casts: `amount / 2` became an integer division when `amount`
changed from `numeric` to `int`.

**Cause**: Stored text has neither the types of its quoted literals nor its implicit casts, so binding it for the new
type inferred others. PostgreSQL prints both before it binds a definition again.

**Fix**: `RetypedExpressions` binds each affected check, index expression and default for the old types, with
`ImplicitCasts` recording the casts. It stores the text with those casts, unless both texts bind to the same expression.
Adding casts at creation was rejected: it would not reach existing definitions, and would change every printed one.

**Cost**: As in PostgreSQL, some type changes that used to succeed now fail, such as `text` to an enum under a text
default. Drop the default first.

**Test**: `ScriptTest` with `retyped-expressions.sql`, recorded from PostgreSQL 15.
