# A stored literal lost the schema of its type

Status: fixed

**Found by** an independent tester (a model), with `stored_literal_loses_type_schema.sql`.

**Symptom.** A default got 42704, or was converted through another type of the same name.

**Cause.** `StoredLiterals` parsed the display name of the type, which has no schema or quotes.

**Fix.** It shares `NameTranslator.toTypeName` with implicit casts.

**Cost.** None. A default that was converted through the wrong type must be set again.

**Test.** `DomainValueTest.storedLiteralKeepsSchemaOfItsType`.
