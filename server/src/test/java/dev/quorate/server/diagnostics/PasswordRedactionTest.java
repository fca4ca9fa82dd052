package dev.quorate.server.diagnostics;

import static dev.quorate.server.session.TestCluster.queryValue;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.server.session.TestCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class PasswordRedactionTest {
  @Test
  void hidesConstantsIfTheWordIsInTheTruncatedPart(@TempDir Path directory) throws Exception {
    try (TestCluster cluster = new TestCluster(directory);
        Connection session = cluster.connect(TestCluster.COORDINATOR)) {
      // The cut falls between tokens, in a constant and in a comment.
      for (String filler :
          List.of(
              " ".repeat(2_000),
              ", '" + "x".repeat(2_000) + "'",
              "/*" + "x".repeat(2_000) + "*/")) {
        String shown =
            queryValue(
                session,
                "SELECT query, 'confidential'"
                    + filler
                    + " AS PassWord FROM pg_stat_activity WHERE pid = pg_backend_pid()");

        assertThat(shown).isEqualTo(filler.isBlank() ? "SELECT query, $1" : "SELECT query ...");
      }
    }
  }
}
