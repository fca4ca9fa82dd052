package dev.quorate.server.session;

import static dev.quorate.server.session.TestCluster.execute;
import static dev.quorate.server.session.TestCluster.queryValue;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.Connection;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What another session's schema change means for an open transaction on a follower. */
@Timeout(60)
class OpenTransactionDdlTest {
  @Test
  void widenedColumnDoesNotFailATransactionThatSelectedIt(@TempDir Path directory)
      throws Exception {
    try (TestCluster cluster = new TestCluster(directory);
        Connection writer = cluster.connect(TestCluster.FOLLOWER);
        Connection migrator = cluster.connect(TestCluster.FOLLOWER)) {
      execute(
          migrator,
          """
          CREATE TABLE invoice (id int PRIMARY KEY, reference varchar(40), total numeric(6, 2));
          INSERT INTO invoice VALUES (1, 'a', 0)\
          """);
      execute(writer, "SET quorate.local_execution = always");
      execute(writer, "BEGIN; SELECT * FROM invoice WHERE id = 1");
      execute(
          migrator,
          "ALTER TABLE invoice ALTER reference TYPE varchar(80), ALTER total TYPE numeric(9, 2)");

      execute(writer, "UPDATE invoice SET total = total + 1 WHERE id = 1; COMMIT");

      assertThat(queryValue(migrator, "SELECT total FROM invoice")).isEqualTo("1.00");
    }
  }
}
