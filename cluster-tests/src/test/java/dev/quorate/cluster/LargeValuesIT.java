package dev.quorate.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.cli.local.LocalCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Statement;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LargeValuesIT {
  @Test
  void valuesThatTogetherExceedTheHeapFailOnlyTheirStatement(@TempDir Path directory)
      throws Exception {
    try (LocalCluster cluster =
            LocalCluster.builder(directory).nodeCount(1).memory("512m").start();
        Connection connection = cluster.connect(1);
        Statement statement = connection.createStatement()) {
      statement.execute("CREATE TABLE t AS SELECT 1 AS k, repeat('a', 8000000) AS v");
      List<String> queries =
          List.of(
              "SELECT " + createList("v || %d") + " FROM t",
              "SELECT " + createList("(k + %d)::char(8000000)") + " FROM t",
              "SELECT " + createList("(SELECT v FROM t WHERE k <= %d)"),
              "SELECT json_build_array(" + createList("ARRAY[v, '%d']") + ") FROM t");

      for (String query : queries) {
        assertThatThrownBy(() -> statement.execute(query))
            .as(query)
            .extracting("SQLState")
            .isEqualTo("53200");
      }
      assertThat(statement.executeUpdate("UPDATE t SET v = v || 'b'")).isEqualTo(1);
    }
  }

  private static String createList(String format) {
    return IntStream.rangeClosed(1, 100)
        .mapToObj(format::formatted)
        .collect(Collectors.joining(", "));
  }
}
