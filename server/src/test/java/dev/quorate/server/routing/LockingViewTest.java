package dev.quorate.server.routing;

import static dev.quorate.server.session.TestCluster.assertSqlState;
import static dev.quorate.server.session.TestCluster.execute;

import dev.quorate.server.session.TestCluster;
import java.nio.file.Path;
import java.sql.Connection;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A locking clause in a view takes its locks before the statement replies. */
@Timeout(60)
class LockingViewTest {
  @ParameterizedTest
  @ValueSource(
      strings = {"SELECT id FROM locked_item", "INSERT INTO item SELECT -id FROM locked_item"})
  void statementHoldsTheLocksOfItsView(String sql, @TempDir Path directory) throws Exception {
    try (TestCluster cluster = new TestCluster(directory);
        Connection reader = cluster.connect(TestCluster.FOLLOWER);
        Connection other = cluster.connect(TestCluster.COORDINATOR)) {
      execute(
          reader,
          """
          CREATE TABLE item (id int PRIMARY KEY);
          CREATE VIEW locked_item AS SELECT id FROM item FOR KEY SHARE;
          INSERT INTO item VALUES (1);
          SET quorate.local_execution = always
          """);
      execute(reader, "SELECT FROM item");
      execute(reader, "BEGIN; " + sql);
      assertSqlState(
          "55P03", () -> execute(other, "SELECT FROM item WHERE id = 1 FOR UPDATE NOWAIT"));
    }
  }
}
