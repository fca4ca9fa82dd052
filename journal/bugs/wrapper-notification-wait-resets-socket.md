# `getNotifications` with a timeout ended a healthy session

Status: fixed

**Found by** an independent tester (a model), as a lead without a script.

**Symptom.** The call returned normally, but the session was gone, with its temporary tables.

**Cause.** `NodeSocket` took every read timeout over 1 ms for a silent node, and reset the socket.

**Fix.** A timeout inside `getNotifications` resets nothing. Neither the timeout's value nor the encrypted traffic shows that no reply is
awaited, so the socket looks for that public method on the stack, only after a timeout.

**Cost.** None.

**Test.** `JdbcWrapperIT.waitForNotificationsKeepsTheSession`.
