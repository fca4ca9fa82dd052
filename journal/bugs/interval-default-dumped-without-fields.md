# A dump changed the default of an interval column with fields

Status: fixed

**Found by** an independent tester (a model), with `interval_field_default_dumps_as_seconds.py`.

**Symptom.** `interval day DEFAULT '30'` was dumped as `'00:00:30'::interval`, which gave zero after a restore. So was a generated column.

**Cause.** `pg_attrdef` added a cast without the column's fields, which give the literal its units.

**Fix.** The cast has the fields, and `PrintedConstants` reads the literal with them. Since [constants are printed as values](default-printed-as-typed.md),
`'-9223372036854775808 us'` had become `'-2562047788:00:54.775808'`, which PostgreSQL 15 prints too, but rejects as input.
Outside an array, it is printed as typed again.

**Cost.** That one value is printed differently from PostgreSQL.

**Test.** `printed-defaults.sql` in `ScriptTest`, and `IntervalDefaultTest`.
