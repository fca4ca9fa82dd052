# A new type captured the array type's name in a body

Status: fixed

**Found by** an independent tester (a model), with `body_array_type_name_is_captured.py`.

**Symptom.** A `SECURITY DEFINER` body cast to `_status`. Another role created a domain of that name, whose check then ran as the function's owner.

**Cause.** `MeaningCheck` ignored every new object except an overload.

**Fix.** A new object that takes the name of an array type counts as a changed name, so it gets 2BP01 if a body uses that spelling. PostgreSQL renames the array type instead.

**Cost.** That refusal. Write `status[]` in the body.

**Test.** `DefinitionMeaningTest.newObjectDoesNotHideTheArrayTypeOfABody`.
