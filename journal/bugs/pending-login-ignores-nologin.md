# A pending login ignored NOLOGIN and REVOKE CONNECT

Status: fixed

**Found by** an independent tester (a model), with `pending_login_ignores_nologin.py`.

**Symptom.** A client that delayed its last SCRAM message got a session up to 60 s after its role was locked out.

**Cause.** `Login` checked the catalog that it had read before the exchange.

**Fix.** `Login.confirmAuthentication` reads the catalog again after the exchange, and also refuses a role that was replaced or has another
password.

**Cost.** A login with a password waits for a second read index.

**Test.** `LoginTest.lockoutDuringThePasswordExchangeRefusesTheLogin`.
