# A change of fields ignored trigger conditions

Status: fixed

**Found by** an independent tester (a model), with `field_change_ignores_trigger_condition.sql`.

**Symptom.** After two renames the trigger tested another field, and after a drop each `INSERT` got 42703.

**Cause.** `RowTypeChanges` had its own list of the definitions to bind again.

**Fix.** [`MeaningCheck`](../definition-meanings.md) visits every definition.

**Cost.** The change is refused where PostgreSQL follows it, as it already was for a check or a view.

**Test.** `DefinitionMeaningTest.typeChangeKeepsTheMeaningOfEveryDefinition`.
