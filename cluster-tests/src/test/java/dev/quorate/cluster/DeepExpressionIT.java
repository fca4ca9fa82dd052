package dev.quorate.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.cli.local.LocalCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Statement;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The launcher's thread stacks hold the documented nesting, even before any code is compiled. */
final class DeepExpressionIT {
  @Test
  void definitionsAtTheNestingLimitWork(@TempDir Path directory) throws Exception {
    String sum = "a" + " + a".repeat(990);
    try (LocalCluster cluster =
            LocalCluster.builder(directory).nodeCount(1).memory("512m").start();
        Connection connection = cluster.connect(1);
        Statement statement = connection.createStatement()) {
      statement.execute("CREATE TABLE t (a int CHECK (" + sum + " > 0))");
      statement.execute("CREATE VIEW v AS SELECT " + sum + " AS total FROM t");
      statement.execute("ALTER TABLE t RENAME TO u; SELECT pg_get_viewdef('v')");

      assertThat(statement.executeUpdate("INSERT INTO u VALUES (1)")).isEqualTo(1);
      assertThat(statement.executeUpdate("INSERT INTO u SELECT total FROM v WHERE total = 991"))
          .isEqualTo(1);
    }
  }
}
