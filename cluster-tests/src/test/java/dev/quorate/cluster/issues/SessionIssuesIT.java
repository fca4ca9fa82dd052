package dev.quorate.cluster.issues;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The open bugs of locks, cursors and the JDBC wrapper. */
class SessionIssuesIT {
  @TempDir Path directory;

  @Test
  @ExpectedToFail("A generic plan of a partitioned table locks only the rows that exist")
  void absentKeyOfAPartitionedTableIsLocked() throws Exception {
    IssueScript.assertPasses("absent_partitioned_key_is_not_locked.py", directory);
  }

  @Test
  @ExpectedToFail("A discarded lock is released at the end of its statement")
  void skippedKeyIsUnlockedBeforeTheNextWait() throws Exception {
    IssueScript.assertPasses("discarded_lock_causes_deadlock.py", directory);
  }
}
