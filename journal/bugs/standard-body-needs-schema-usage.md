# A body needed its caller's USAGE of each schema

Status: fixed

**Found by** an independent tester (a model), with `standard_body_needs_schema_usage.sql`.

**Symptom.** A `RETURN` or `BEGIN ATOMIC` body got 42501 for a schema that only its author could use.

**Cause.** The body was bound as a client's text.

**Fix.** `NameResolver.forStandardBody` checks no USAGE, and the body's literals are read as stored text. The privileges on tables,
sequences and routines are still the caller's.

**Cost.** None.

**Test.** `CodeRoleTest.bodyNeedsNoUsageOfItsSchemas`.
