# The catalogs printed a default's constant as it was typed

Status: fixed

**Found by** an independent tester (a model), with `default_literal_printed_as_typed.py`.

**Symptom.** `DEFAULT 'False'` was printed as `'False'::boolean`, which Active Record reads as true. It then omitted a true value as unchanged,
and false was stored. It read `1.0e-05`, `0::integer` and an interval as no default.

**Cause.** `pg_get_expr` printed the stored text. PostgreSQL stores the value, and prints it under the session's settings.

**Fix.** `PrintedConstants` converts an expression that is one boolean, number, interval, `bytea`, `uuid`, network address, `jsonb` value or
array of those. Stored text does not change, so this covers existing tables. A constant within a larger expression or with a type modifier is printed as before.

**Cost.** One conversion for each printed constant; not measured.

**Test.** `ScriptTest` with `printed-defaults.sql`.
