package dev.quorate.cluster.differential;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.cli.local.LocalCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Compares the effects of {@code DateStyle} and {@code client_encoding} with PostgreSQL's. */
final class ClientSettingsIT {
  private static final Path SCRIPT = Path.of("src/test/resources/clients/client_settings.sql");

  @Test
  @Timeout(120)
  void psqlPrintsTheSameBytes(@TempDir Path directory) throws Exception {
    try (PostgresServer postgres = PostgresServer.start();
        LocalCluster cluster =
            LocalCluster.builder(directory.resolve("cluster")).nodeCount(3).start()) {
      String expected = runScript(postgres.getConnectionString(), directory);
      assertThat(expected).contains("04.03.2026 06:06:07.8 CET", "caf\u00e9");
      assertThat(
              runScript(
                      cluster.getConnectionString(cluster.waitForCoordinator() % 3 + 1), directory)
                  .lines())
          .containsExactlyElementsOf(expected.lines().toList());
    }
  }

  private static String runScript(String connectionString, Path directory) throws Exception {
    Process psql =
        new ProcessBuilder(
                PostgresServer.findProgram("psql"),
                "-Xq",
                "-f",
                SCRIPT.toAbsolutePath().toString(),
                connectionString)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .start();
    String output = new String(psql.getInputStream().readAllBytes(), ISO_8859_1);
    assertThat(psql.waitFor()).as(output).isZero();
    return output;
  }
}
