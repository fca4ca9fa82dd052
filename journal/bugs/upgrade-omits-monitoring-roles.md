# An upgraded cluster lacked the monitoring roles

Status: fixed

**Found by** an independent tester (a model): `upgrade_omits_monitoring_roles.py`.

**Symptom.** `GRANT pg_monitor` got 42704.

**Cause.** A catalog stores the predefined roles of the release that first changes it.

**Fix.** The raise to version 5 adds each of `Catalog.PREDEFINED_ROLES` that is missing.

**Cost.** None.

**Test.** `DataFormatIT.upgradeAddsTheMonitoringRoles`.
