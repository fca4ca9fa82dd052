# Schema changes waited for, or failed, those of other databases

Status: fixed

**Found by** a review of the manual (by a model), as KS5, and by testers as two leads.

**Symptom.** With one session in each of eight databases, a query that created a table and then a publication got 40P01 in 443 of 443 runs.
Beside `CREATE ROLE` and `DROP ROLE`, a query that began with a `DROP ... IF EXISTS` of nothing got 40001 in 395 of 418.

**Cause.** A publication change, and a serializable transaction that had read the catalog, took the cluster's schema lock exclusively.
A `DROP` that found nothing counted as a read of the whole catalog, roles included.

**Fix.** Each database has a lock below the schema lock, which those two take instead. A change of a shared object takes a further lock, in a mode
that conflicts only with a reader of the whole catalog. An empty `DROP` reads only its database's objects. In the same load, neither query failed in 86 and 42 runs.

**Rejected.** To let a change of a role lock every database: a publication would still delay it, and it would take thousands of locks.

**What remains.** A query that reads `pg_class` and then changes the schema still gets 40001 if a role changes in between: 57 of 67 runs beside continuous role changes.
A narrower read needs a new ID between nodes. `CREATE SCHEMA IF NOT EXISTS` of an existing schema is such a read too.

**Cost.** One more lock for each DDL transaction. Two transactions of different databases that read the catalog, change the schema and then both change a role get 40P01; before, one waited or got 40001.

**Test.** `DatabaseSchemaLockTest` and `KnownDifferencesTest.publicationChangeDoesNotBlockTheDdlOfAnotherDatabase`.
