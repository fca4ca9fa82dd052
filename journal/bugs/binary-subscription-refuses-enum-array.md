# A binary subscription refused an array of an enum

Status: fixed

**Found by** an independent tester (a model), with `binary_subscription_refuses_enum_array`.

**Symptom.** Each retry got 42804.

**Cause.** An array's element OID had to be the local one.

**Fix.** As in PostgreSQL, OIDs are compared only between built-in types. Arrays and records share the test.

**Cost.** None.

**Test.** `SubscriptionIT.appliesBinaryArraysOfUserDefinedTypes`.
