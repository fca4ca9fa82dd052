# After a COPY timed out, each query got the previous query's rows

Status: fixed

**Found by** an independent tester (a model): `copy_timeout_returns_wrong_rows.py`.

**Symptom.** A node was paused during `CopyManager.copyIn`. Later borrowers of the pooled connection got each other's rows.

**Cause.** pgjdbc's COPY calls keep the socket open after a read timeout, and the wrapper does not see calls through `unwrap`. The
late reply stayed in the stream.

**Fix.** `NodeSocket` resets itself at any read timeout but pgjdbc's 1 ms poll. It now wraps the sockets of an application's own
`socketFactory` too, which would otherwise have kept the bug.

**Cost.** One more call for each read; not measured.

**Test.** `JdbcWrapperIT.lateReplyOfACopyReachesNoLaterQuery`.
