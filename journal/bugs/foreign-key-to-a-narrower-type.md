# A foreign key to a narrower, comparable type got 42804

Status: fixed

**Found by** an independent tester (a model), as a lead without a script.

**Symptom.** Of 729 pairs of types, PostgreSQL accepts five that got 42804: `float8` to `float4`, `timestamp` and `timestamptz` to
`date`, `timestamptz` to `timestamp`, and `inet` to `cidr`. Nine others, among `"char"`, `regclass` and arrays, are accepted only
here.

**Cause.** `ForeignKeyMapping` converts the child's value to the parent's key, so it needs an implicit cast.

**Fix.** The five get 0A000, and the compatibility page lists them. They were not implemented. The nine stay, because stored
constraints may have them.

**Cost.** None.

**Test.** `ForeignKeyTypesTest`.
