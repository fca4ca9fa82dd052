package dev.quorate.cluster.issues;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Bugs of failovers, membership and operations that only a script shows. */
class ClusterIssuesIT {
  @TempDir Path directory;

  @Test
  void archiveListsABulkCopyAsWritten() throws Exception {
    IssueScript.assertPasses("archive_list_reports_copy_as_discard.py", directory);
  }
}
