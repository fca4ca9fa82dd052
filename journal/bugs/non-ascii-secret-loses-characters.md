# Without a UTF-8 locale, a secret lost its non-ASCII characters

Status: fixed

**Found by** an independent tester (a model), with `non_ascii_secret_loses_characters.py`.

**Symptom.** A wrong password of the same length logged in as the superuser, and nodes with different secrets formed a cluster.

**Cause.** The JVM decodes the environment in the encoding of the locale, and replaces every other byte with U+FFFD.

**Fix.** A value with that character is read again from `/proc/self/environ`, as UTF-8. One that still has it is refused.

**Cost.** Such a cluster secret now gives another key, so its nodes must be upgraded together.

**Test.** `LocaleIT.passwordInTheEnvironmentIsUtf8InThePosixLocale`.
