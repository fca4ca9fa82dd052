# A rename of the schema `public` rebound stored definitions

Status: fixed

**Found by** an independent tester (a model), with `public_schema_rename_rebinds_definitions.py`.

**Symptom.** After `ALTER SCHEMA public RENAME TO old`, a `serial` default got 42P01. Once a new `public` had objects of the same names, definitions used those:
a generated column stored 2 instead of 2.3, a unique expression index admitted a duplicate, and a row went to the wrong partition.

**Cause.** Stored text omits the schema `public`. A rename rewrote and checked only text that contains a changed name, and those were the schema's two names.

**Fix.** A rename from or to `public` counts as a change of the names of all its members, for the rewrite and for both checks.

The locks had the same gap. An open transaction's definition in another schema locked the sequence or type that it named, but not `public`, so the rename did not wait to rewrite it. It now locks the schema too.

Definitions that an earlier rename has left behind are not repaired, since nothing records what they meant.

**Cost.** The rename took 3.1 s with 1,500 tables that each have a `serial` column, on a busy host.

**Test.** `DefinitionMeaningTest`: `definitionKeepsItsObjectsWhenPublicIsReplaced`, for each kind of definition, and the three tests after it. The script passes.
