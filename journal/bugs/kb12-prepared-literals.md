# A prepared statement never read its literals again

Status: fixed

**Found by** an independent tester (a model): KB12.

**Symptom.** After a change of its table or the search path, a time literal kept the value of the earlier time zone, where
PostgreSQL reads it again. Outside a block, `'now'` differed from `now()` in the same pipeline.

**Cause.** The analysis replaced the client's text with one that had the values.

**Fix.** The statement keeps its text and a digest of its tables. Bind and EXECUTE analyze it again if the search path, the node's
applied schema or the session's own DDL has changed, and adopt the new values if the path or the digest differs. An analysis now
begins the implicit transaction's clock. PostgreSQL also reads the literals again after ANALYZE, even an automatic one, and GRANT,
which was not copied. Indexes and generated columns still ignore extra_float_digits: a stored value that depended on the writer's
session could not be found or verified again.

**Cost.** A read of the applied schema version at each Bind of such a statement; not measured. That version [can lag an
acknowledged change](prepared-time-literal-misses-acknowledged-ddl.md).

**Test.** `PreparedStatementChangeTest.literalIsReadAgainAfterItsTableOrTheSearchPathChanged` and
`literalNowIsTheStartOfItsPipeline`.
