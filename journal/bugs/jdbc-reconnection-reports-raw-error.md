# The JDBC wrapper reported a raw 08006 from a reconnection

Status: fixed

**Found by** an independent tester (a model), who saw one 08006 under repeated cuts.

**Symptom.** If the next node failed while the wrapper restored a connection's settings there, the application got pgjdbc's 08006, although other nodes were available. That this was the tester's case is likely, but not shown.

**Cause.** `ConnectionHandler.getPhysical` retried only the login.

**Fix.** It avoids that node and connects again, three times in all, as a setter does. Then it reports 08001.

**Cost.** None.

**Test.** `JdbcWrapperIT.reconnectionOutlastsAFailureWhileItRestoresTheSettings`.
