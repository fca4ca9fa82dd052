# migrate does not report LC_CTYPE = C or the currency symbol of en_US

Status: open

**Found by** an independent tester (a model).

**Symptom.** `upper('é')` is `é` in a source with `LC_CTYPE = C`, and `É` in the cluster. By reading, `to_char` with `L` also loses the `$` of `lc_monetary = en_US`. Neither is a finding.

**Cause.** A cluster has only `C.UTF-8`, and the check does not compare the locales.

**Fix.** Not attempted. A finding for these common locales would make most sources need `--skip-refused`, which also skips real omissions, and the expressions that depend on them can be in the application.

**Test.** `MigrateCommandIT.reportsACharacterClassificationOfAsciiOnly`, which is expected to fail.
