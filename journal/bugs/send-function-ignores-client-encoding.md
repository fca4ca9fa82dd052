# `textsend` ignored `client_encoding`

Status: fixed

**Found by** an independent tester (a model), as a lead without a script.

**Symptom.** It gave UTF-8 in a LATIN1 session.

**Cause.** It had no context.

**Fix.** The stable send functions encode as a binary result does.

**Cost.** None.

**Test.** `SessionValueTest.sendFunctionHasTheClientEncoding`.
