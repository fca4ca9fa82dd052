# A batch with wide parameters got no keep-alive

Status: fixed

**Found by** an independent tester (a model): `batch_gets_no_keep_alive.py`.

**Symptom.** The wrapper timed out after 1 s on a healthy node, at every retry.

**Cause.** The session became idle after each 128 KB of input, which reset the keep-alive deadline, while the replies stayed
buffered.

**Fix.** While replies are buffered, idleness only pauses that deadline. It is also checked on becoming idle, for a batch whose
statements never wait.

**Cost.** Not measured.

**Test.** `InterruptSpanTest.batchThatArrivesInPartsGetsKeepAlives`.
