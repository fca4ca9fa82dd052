package dev.quorate.sql.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.TestDatabase;
import dev.quorate.sql.TestSession;
import dev.quorate.sql.catalog.ClusterVersion;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FunctionOidMigrationTest {
  /** The two releases of version 1 disagree on both OIDs. */
  @ParameterizedTest
  @CsvSource({
    "V1, 4000008066, 4000008067",
    "V2, to_regproc, to_regprocedure(text)",
    "V3, to_regrole, to_regproc(text)"
  })
  void storedOidKeepsItsFunction(
      ClusterVersion version,
      String expectedName,
      String expectedSignature,
      @TempDir Path directory) {
    try (TestDatabase database = new TestDatabase(directory, version);
        TestSession session = database.connect()) {
      session.execute(
          """
          CREATE TABLE hook (handler regproc PRIMARY KEY, callers regprocedure[], rank int, name text UNIQUE);
          CREATE TABLE event (handler regproc REFERENCES hook);
          INSERT INTO hook VALUES (8066, '{8067,NULL}', 1, 'a'), (8067, NULL, 1, 'b'), (750, '{}', 1, 'c');
          INSERT INTO event VALUES (8066), (NULL);
          CREATE INDEX ON hook ((rank + 1))
          """);
      assertThat(session.getSqlState("CREATE UNIQUE INDEX CONCURRENTLY ON hook (rank)"))
          .isEqualTo("23505");
      database.raiseClusterVersion();
      database.migrate();

      assertThat(session.query("SELECT handler, callers[1] FROM event JOIN hook USING (handler)"))
          .containsExactly(expectedName + "|" + expectedSignature);
      assertThat(session.query("SELECT handler FROM hook WHERE name = 'c'"))
          .containsExactly("array_in");
      assertThat(CatalogRecords.findProblems(database, "hook")).isEmpty();
    }
  }
}
