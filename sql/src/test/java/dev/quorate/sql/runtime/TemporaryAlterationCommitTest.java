package dev.quorate.sql.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.TestDatabase;
import dev.quorate.sql.TestSession;
import dev.quorate.sql.catalog.ClusterVersion;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A DO block commits another definition of a temporary table that existed before it. */
class TemporaryAlterationCommitTest {
  @Test
  void commitIsRefusedBelowVersion5(@TempDir Path directory) {
    try (TestDatabase earlier = new TestDatabase(directory, ClusterVersion.V4);
        TestSession client = earlier.connect()) {
      client.execute("CREATE TEMP TABLE scratch (id int)");
      client.execute("INSERT INTO scratch VALUES (1)");

      String rewrite = "ALTER TABLE scratch ALTER id TYPE text";
      assertThat(client.getSqlState("DO $$BEGIN " + rewrite + "; COMMIT; PERFORM 1 / 0; END$$"))
          .isEqualTo("0A000");
      assertThat(client.query("SELECT id FROM scratch")).containsExactly("1");
      client.execute(
          "DO $$BEGIN TRUNCATE scratch; CREATE TEMP TABLE batch (id int); COMMIT; ALTER TABLE batch ADD PRIMARY KEY (id); COMMIT; "
              + rewrite
              + "; END$$");
    }
  }
}
