# A subscription read its publisher in the node's time zone

Status: fixed

**Found by** an independent tester (a model).

**Symptom.** A published `timestamptz` got another value in a local `timestamp`, `date` or `text` column than on a PostgreSQL subscriber, even with a zone in `options`.

**Cause.** pgjdbc always sends the JVM's zone at its login, which overrides and hides the publisher's.

**Fix.** A copy and a stream set the zone of `options`, or else that of the publisher's role, database or configuration file. That exposed a fault of the `timestamptz` parser, which checked the range before it subtracted the offset, and so refused the largest or smallest value as such a publisher prints it.

**Rejected.** UTC as the last resort, which would change the values of a node that shares its publisher's zone.

**Cost.** Up to three queries for each copy and stream. Only a superuser can read the file's zone, and no role one of the server's command line. An existing subscription with such a column can change its zone at the upgrade.

**Test.** `SubscriptionIT.readsEachRowOnceInThePublishersTimeZone`. `readsInTheTimeZoneOfThePublishersConfigurationFile` is expected to fail.
