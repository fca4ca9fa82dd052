package dev.quorate.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.cli.local.LocalCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LargeCatalogIT {
  @Test
  void catalogStopsGrowingWhileItsNodeCanStillRestart(@TempDir Path directory) throws Exception {
    try (LocalCluster cluster =
        LocalCluster.builder(directory).nodeCount(1).memory("512m").start()) {
      try (Connection connection = cluster.connect(1)) {
        assertThatThrownBy(() -> addComments(connection.createStatement(), 100))
            .isInstanceOfSatisfying(
                SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo("54000"));
      }
      cluster.restart(1);
      cluster.waitUntilCaughtUp();
      try (Connection connection = cluster.connect(1)) {
        connection.createStatement().execute("DROP TABLE note0");
        addComments(connection.createStatement(), 1);
      }
    }
  }

  private static void addComments(Statement statement, int count) throws SQLException {
    for (int index = 0; index < count; index++) {
      statement.execute(
          "CREATE TABLE note%d (); COMMENT ON TABLE note%<d IS '%s'"
              .formatted(index, "x".repeat(1_000_000)));
    }
  }
}
