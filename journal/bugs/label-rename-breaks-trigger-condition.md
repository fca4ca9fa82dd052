# RENAME VALUE ignored trigger conditions and bodies

Status: fixed

**Found by** an independent tester (a model), with `label_rename_breaks_trigger_condition.py`.

**Symptom.** Writes got 22P02, and after a second rename the trigger fired for the other label.

**Cause.** `EnumDdl` had its own list of the definitions to bind again.

**Fix.** [`MeaningCheck`](../definition-meanings.md) visits every definition.

**Cost.** The change is refused where PostgreSQL follows it, as it already was for a check or a view.

**Test.** `DefinitionMeaningTest.typeChangeKeepsTheMeaningOfEveryDefinition`.
