# A valid P-521 certificate was refused

Status: fixed

**Found by** an independent tester (a model), as a lead.

**Symptom.** The node reported that the key was not that of its certificate.

**Cause.** The trial handshake used BoringSSL's client, which does not accept that curve by default.

**Fix.** The trial uses the JDK's client.

**Cost.** None.

**Test.** `ServerTlsTest.loadsAKeyOfTheLargestNistCurve`.
