package dev.quorate.cluster.issues;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The open bugs of failovers, membership and operations. */
class ClusterIssuesIT {
  @TempDir Path directory;

  @Test
  void archiveListsABulkCopyAsWritten() throws Exception {
    IssueScript.assertPasses("archive_list_reports_copy_as_discard.py", directory);
  }
}
