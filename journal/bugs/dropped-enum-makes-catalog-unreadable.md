# Dropping an enum that a view named by its array type made the database unreadable

Status: fixed

**Found by** an independent tester (a model): `dropped_enum_makes_catalog_unreadable.py`.

**Symptom.** After `DROP TYPE`, followers refused every login, and the coordinator halted at its restart.

**Cause.** The dependency search knew `state[]` but not `_state`, and did not look at a view's column types. The decoder threw for
the missing type, and the coordinator never decoded what it wrote.

**Fix.** `NameTranslator`, which rewrites names at a rename, now also supplies the dependencies, so the two cannot disagree.
Behind that are two defences: `CatalogEditor` decodes each record that it writes and refuses a missing type, and `DefinitionCheck`
binds the changed definitions and their dependents. `DroppedTypes` opens a catalog that is already damaged: it omits an index
whose key type is gone, and such a view gets 42704 until it is dropped. The omitted index's entries stay on disk.

**Cost.** Each DDL statement decodes and binds what it changes once more; not measured.

**Test.** `DependencyTest.enumIsDroppedWithItsDependents`, `DependencyTest.newProcessUsesEveryRelationAfterEachRandomChange` and
`DroppedTypesTest`.
