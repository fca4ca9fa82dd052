# migrate neither copied nor reported locale and custom settings

Status: fixed

**Found by** an independent tester (a model).

**Symptom.** With `lc_numeric = de_DE` in the source's configuration, `to_number('1.234,50', '9G999D99')` was 1.23 after a migration with no finding. `lc_time` and `timezone_abbreviations` changed results too, and a custom setting was NULL.

**Cause.** The list of the server's settings lacked them, and `pg_settings` hides custom ones.

**Fix.** The list has the three `lc_` settings and `timezone_abbreviations`, so the cluster's refusal is a finding. Custom settings are read from `pg_file_settings`, which needs a superuser.

**Cost.** A source in such a locale needs `--skip-refused`.

**Test.** `MigrateCommandIT.copiesCustomSettingsAndReportsOtherAbbreviations`. The locales need `localedef`, so only the tester's script has shown them.
