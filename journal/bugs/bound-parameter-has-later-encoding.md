# A bound write read its parameters in a later encoding

Status: fixed

**Found by** an independent tester (a model), as a lead without a script.

**Symptom.** After Bind in UTF8 and `SET client_encoding = 'LATIN1'`, Execute stored 'é' as two characters.

**Cause.** A write decodes its parameters when it starts.

**Fix.** `BoundTimeZone` converts them, in both formats.

**Cost.** A character that the later encoding lacks gets an error.

**Test.** `SessionValueTest.parameterHasTheEncodingOfItsBind`.
