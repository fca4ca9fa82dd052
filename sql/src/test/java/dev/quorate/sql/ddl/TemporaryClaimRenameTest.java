package dev.quorate.sql.ddl;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.TestDatabase;
import dev.quorate.sql.TestSession;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The claims of temporary tables on the permanent objects that they use. */
class TemporaryClaimRenameTest {
  private static final String INSERT = "INSERT INTO scratch DEFAULT VALUES RETURNING id";

  @ParameterizedTest
  @CsvSource({
    "SELECT, source.counter",
    "ALTER SEQUENCE source.counter RENAME TO \"New.Name\", source.\"New.Name\"",
    "ALTER SEQUENCE source.counter SET SCHEMA public, counter",
    "ALTER SCHEMA source RENAME TO target, target.counter"
  })
  void claimFollowsARenameByItsSession(String rename, String newName, @TempDir Path directory) {
    try (TestDatabase database = new TestDatabase(directory);
        TestSession session = database.connect();
        TestSession other = database.connect()) {
      other.execute("CREATE SCHEMA source; CREATE SEQUENCE source.counter");
      session.execute("CREATE TEMP TABLE scratch (id int DEFAULT nextval('source.counter'))");
      session.execute(rename);
      other.execute("DROP SEQUENCE " + newName + " CASCADE");

      assertThat(session.query(INSERT + " IS NULL")).containsExactly("t");
    }
  }
}
