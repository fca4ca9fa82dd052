# A table copy decoded UTF-8 with the database's `client_encoding`

Status: fixed

**Found by** an independent tester (a model), with `table_copy_decodes_with_default_client_encoding`.

**Symptom.** With a default of `LATIN1`, a copy stored `MÃ¼ller` for `Müller`, with no error. No release has this bug.

**Cause.** Workers had begun to take the database's defaults, and `COPY FROM STDIN` and binary input obey that setting.

**Fix.** A worker's `client_encoding` is always `UTF8`, and its `row_security` on. The other settings do not change how the publisher's text is read:
its dates are ISO and have offsets, and only one way to read intervals, arrays and money is implemented.

**Cost.** None.

**Test.** `SubscriptionIT.defaultsOfTheDatabaseDoNotChangePublishedValues`.
