# An added column captured the parameter of a body

Status: fixed

**Found by** an independent tester (a model), with `added_column_captures_body_parameter.py`.

**Symptom.** After `ADD COLUMN customer_id`, `DELETE ... WHERE customer = customer_id` in a `BEGIN ATOMIC` body removed every row.

**Cause.** A column takes precedence over a parameter at each compilation, and DDL tested only that the text still bound.

**Fix.** [`MeaningCheck`](../definition-meanings.md) compares what each name denotes. It qualifies a captured parameter with its routine,
and refuses any other change of meaning. A body that 8459effd has let a column capture cannot be told from one that was written so.

**Cost.** A routine whose text has its own name cannot be renamed. A new type for a column that a body reads is refused, as in PostgreSQL.

**Test.** `DefinitionMeaningTest.parameterOfABodyIsNotCapturedByAnAddedColumn` and `changeOfWhatABodyDenotesIsRefused`.
