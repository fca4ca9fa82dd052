# RENAME VALUE ignored the defaults of parameters

Status: fixed

**Found by** an independent tester (a model), with `label_rename_ignores_parameter_default.sql`.

**Symptom.** A call got 22P02, and later stored another label.

**Cause.** `EnumDdl` had its own list of the definitions to bind again.

**Fix.** [`MeaningCheck`](../definition-meanings.md) visits every definition, also the initial state of an aggregate.

**Cost.** The change is refused where PostgreSQL follows it, as it already was for a check or a view.

**Test.** `DefinitionMeaningTest.typeChangeKeepsTheMeaningOfEveryDefinition`.
