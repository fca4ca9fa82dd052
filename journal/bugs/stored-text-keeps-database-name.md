# A definition that named its database failed after a rename, and in a copy

Status: fixed

**Found by** an independent tester (a model), with `stored_text_keeps_database_name.py`.

**Symptom.** A `RETURN` body with `shop.public.item`, or a view with the column `shop.public.item.id`, got 0A000 after `ALTER DATABASE shop RENAME`, and in `CREATE DATABASE ... TEMPLATE shop`.

**Cause.** The stored text kept the database's name, and each binding checked it.

**Fix.** A body is stored without that name. A stored view is not checked again, since its columns are resolved by its recorded references.

**Cost.** One more parse when a body is created. A body that an earlier release stored keeps the name until it is replaced.

**Test.** `DatabaseTest.definitionThatNamesItsDatabaseWorksInACopy`.
