# A permanent definition could name a temporary relation

Status: fixed

**Found by** an independent tester (a model), as a lead without a script.

**Symptom.** After the session ended, a default with `nextval` of its temporary sequence remained, and inserts got 42P01. So did a
check or a view with such a `regclass` constant. PostgreSQL drops them with the sequence.

**Cause.** The stored text has `pg_temp_1.name`, which every session resolves in its own temporary schema.

**Fix.** `TemporaryDdl.checkPermanentDefinitions` gives 0A000, as a view of a temporary table already got. To drop the default
instead, the catalog would have to record its session, which is a format change. To ignore a default whose sequence is not found
would store nulls for other sessions while the sequence exists.

**Cost.** `ADD COLUMN ... DEFAULT nextval('temporary')` followed by `DROP DEFAULT` worked, and now needs a permanent sequence.
Existing definitions stay until they are dropped.

**Test.** `TemporaryTableTest.permanentDefinitionCannotNameATemporaryRelation`.
