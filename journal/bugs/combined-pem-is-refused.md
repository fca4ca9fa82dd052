# One PEM file with the certificate and its key was refused

Status: fixed

**Found by** an independent tester (a model).

**Symptom.** With one file as both `QUORATE_TLS_CERTIFICATE_FILE` and `QUORATE_TLS_KEY_FILE`, a node reported "signed fields invalid".

**Cause.** The JDK's `CertificateFactory` parses every PEM block as a certificate, whatever its label.

**Fix.** `ServerTls` removes the blocks of private keys before it reads the chain.

The tester's second case remains: a certificate that an Ed25519 authority has signed is refused, since its signature defines no hash for channel binding.

**Cost.** None.

**Test.** `ServerTlsTest.loadsOneFileWithTheCertificateAndTheKey` fails without the fix.
