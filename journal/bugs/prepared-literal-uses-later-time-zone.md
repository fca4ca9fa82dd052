# A statement prepared beside unrelated DDL read its time literal in a later time zone

Status: fixed

**Found by** an independent tester (a model): `prepared_literal_uses_later_time_zone.py`.

**Symptom.** A named statement was parsed in UTC and first executed in Asia/Tokyo. Some executions stored an instant nine hours early.

**Cause.** Parse outside a transaction answers from the node's catalog, and discards that analysis if a quorum confirms another schema version.
The first use then analyzed the statement with the settings of that time.

**Fix.** A statement with a literal that depends on the time zone or the clock takes the confirmed analysis at Parse. The node's catalog decides
that, so a literal that only an unapplied migration makes a time value is still read at the first use.

**Cost.** A quorum round for the Parse of such a statement. Not measured.

**Test.** `PreparedLiteralLagTest.parseKeepsItsTimeZoneBesideAnUnrelatedChange`.
