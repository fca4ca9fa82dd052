# Foreign keys accept pairs of types that PostgreSQL refuses

Status: refuted

**Found by** an independent tester (a model), as a lead without a script.

**Symptom.** Of 3,480 pairs of 60 child and 58 parent types, PostgreSQL 15 gives 42804 for 58 that are accepted here. Of those, 52
are arrays whose elements have an implicit cast, four have `"char"` and another string type, and two are `text` or `varchar` to
`regclass`. PostgreSQL accepts 20 pairs of two OID aliases, such as `regtype` to `regclass`, which got 42804.

**Cause.** `ForeignKeyMapping` needs only an implicit cast to the parent's type. PostgreSQL also needs an operator of the parent's
operator class.

**Decision.** The 58 stay, and the compatibility page lists them. Releases have stored such keys, a restore creates them with the
same statement as a user, and a refusal would gain a user nothing. In 5,931 combinations of a parent and a child value, the
insert of the child and the delete of the parent got 23503 exactly where `=` implies it. A `regclass` key resolves the child's text
at each check, so it depends on the search path and on renames, as a key from `date` to `timestamptz` does on the time zone.

The 20 pairs get 0A000, like the [five narrower types](foreign-key-to-a-narrower-type.md): a node of an earlier release could not
write to a table with such a key.

In 4,964 combinations for the pairs that both accept, 16 differed, all in that a statement fails here. A `date` beyond the range of
`timestamp` gets 22008 instead of 23503; a cascade from an OID type to `smallint` gets 42846 instead of 42804; and a `varchar` of
over 63 bytes gets 23503 under a `name` key, where PostgreSQL compares its first 63. These were left.

**Cost.** None.

**Test.** `ForeignKeyTypesTest`.
