package dev.quorate.cluster.issues;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The open bugs of failovers, membership and operations. */
class ClusterIssuesIT {
  @TempDir Path directory;

  @Test
  @ExpectedToFail("Temporary storage is checked only between transactions")
  void readdedNodeEndsASessionWithAFreedTable() throws Exception {
    IssueScript.assertPasses("readded_node_reads_freed_temporary_table.py", directory);
  }

  @Test
  @ExpectedToFail("A replay is limited in statements and bytes, and not in time")
  void replayDoesNotRepeatALongStatement() throws Exception {
    IssueScript.assertPasses("replay_exceeds_three_seconds.py", directory);
  }

  @Test
  @ExpectedToFail("Every nested utility statement forbids a replay")
  void settingInARoutineIsReplayed() throws Exception {
    IssueScript.assertPasses("routine_setting_prevents_replay.py", directory);
  }

  @Test
  @ExpectedToFail("A transition table is bound like a system catalog")
  void transitionTableIsReplayed() throws Exception {
    IssueScript.assertPasses("transition_table_prevents_replay.py", directory);
  }

  @Test
  @ExpectedToFail("A bulk load deletes and loads its first rows again")
  void archiveListsABulkCopyAsWritten() throws Exception {
    IssueScript.assertPasses("archive_list_reports_copy_as_discard.py", directory);
  }
}
