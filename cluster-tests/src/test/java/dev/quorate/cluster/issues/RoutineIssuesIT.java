package dev.quorate.cluster.issues;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The open bugs of routines. */
class RoutineIssuesIT {
  @TempDir Path directory;

  @Test
  @ExpectedToFail("A READ ONLY transaction runs nested statements on the caller's snapshot")
  void readOnlyFunctionGetsANewSnapshot() throws Exception {
    IssueScript.assertPasses("read_only_function_keeps_snapshot.py", directory);
  }

  @Test
  @ExpectedToFail("Two savepoints without a write between them have one number")
  void rollbackToKeepsEarlierRoutineState() throws Exception {
    IssueScript.assertPasses("rollback_to_undoes_earlier_routine_state.sql", directory);
  }

  @Test
  @ExpectedToFail("A session subscribes when the client's statement has ended")
  void listenInARoutineStartsAtItsCommit() throws Exception {
    IssueScript.assertPasses("listen_in_routine_misses_notification.py", directory);
  }

  @Test
  @ExpectedToFail("The wait times out on the event loop, where no handler sees it")
  void handlerCatchesALockTimeoutOfItsBlock() throws Exception {
    IssueScript.assertPasses("handler_misses_lock_timeout.py", directory);
  }

  @Test
  @ExpectedToFail("Each call of a volatile function counts as a write")
  void readerOfAVolatileFunctionCommits() throws Exception {
    IssueScript.assertPasses("reader_of_volatile_function_gets_40001.py", directory);
  }

  @Test
  @ExpectedToFail("The undo action of OPEN closes a pinned cursor")
  void rollbackKeepsTheCursorOfAForLoop() throws Exception {
    IssueScript.assertPasses("rollback_closes_cursor_of_for_loop.sql", directory);
  }

  @Test
  @ExpectedToFail("A query moves to the coordinator only before its first reply")
  void streamedQueryCanCallAVolatileFunction() throws Exception {
    IssueScript.assertPasses("streamed_query_refuses_volatile_callee.sql", directory);
  }
}
