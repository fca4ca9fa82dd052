# Replacing a field shifted the fields of stored literals

Status: fixed

**Found by** an independent tester (a model), with `replaced_field_shifts_stored_literal.sql`.

**Symptom.** After `DROP ATTRIBUTE a, ADD ATTRIBUTE c`, defaults and views gave the dropped field's value for the next one.

**Cause.** A literal is read by position, and DDL tested only that it still bound.

**Fix.** [`MeaningCheck`](../definition-meanings.md) compares the positions of the fields of each literal and each `ROW(...)`. A field that
is dropped and added again under its name now counts as a change too.

**Cost.** The change is refused where PostgreSQL follows it, as it already was for a check or a view.

**Test.** `DefinitionMeaningTest.typeChangeKeepsTheMeaningOfEveryDefinition`.
