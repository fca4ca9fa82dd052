# A change of fields ignored the defaults of parameters

Status: fixed

**Found by** an independent tester (a model), with `field_change_ignores_parameter_default.sql`.

**Symptom.** A call got 22P02, or the values of other fields.

**Cause.** `RowTypeChanges` had its own list of the definitions to bind again.

**Fix.** [`MeaningCheck`](../definition-meanings.md) visits every definition.

**Cost.** The change is refused where PostgreSQL follows it, as it already was for a check or a view.

**Test.** `DefinitionMeaningTest.typeChangeKeepsTheMeaningOfEveryDefinition`.
