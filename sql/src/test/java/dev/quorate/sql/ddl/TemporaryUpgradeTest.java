package dev.quorate.sql.ddl;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.TestDatabase;
import dev.quorate.sql.TestSession;
import dev.quorate.sql.catalog.ClusterVersion;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Temporary tables from before cluster version 3, which have no claims on what they use. */
class TemporaryUpgradeTest {
  private static final String INSERT = "INSERT INTO scratch DEFAULT VALUES RETURNING id";

  @Test
  void defaultIsKeptWhenItsSequenceIsRenamed(@TempDir Path directory) {
    try (TestDatabase database = new TestDatabase(directory, ClusterVersion.V2);
        TestSession session = database.connect();
        TestSession other = database.connect()) {
      other.execute("CREATE SEQUENCE counter; CREATE SEQUENCE kept; CREATE SEQUENCE dropped");
      session.execute("CREATE TEMP TABLE scratch (id int DEFAULT nextval('counter'))");
      database.raiseClusterVersion();
      other.execute("CREATE TEMP TABLE unrelated (id int DEFAULT nextval('dropped'))");
      other.execute("ALTER SEQUENCE counter RENAME TO renamed");
      try (TestSession migration = database.connect()) {
        migration.execute("DROP SEQUENCE dropped CASCADE");
      }
      assertThat(session.getSqlState(INSERT)).isEqualTo("42P01");

      session.execute("CREATE TEMP TABLE later (id int DEFAULT nextval('kept'))");
      assertThat(session.getSqlState(INSERT)).isEqualTo("42P01");

      other.execute("ALTER SEQUENCE renamed RENAME TO counter");
      assertThat(session.query(INSERT)).containsExactly("1");
    }
  }

  @Test
  void defaultIsKeptWhenAnotherSequenceOfItsSessionIsDropped(@TempDir Path directory) {
    try (TestDatabase database = new TestDatabase(directory, ClusterVersion.V2);
        TestSession session = database.connect();
        TestSession other = database.connect()) {
      other.execute("CREATE SEQUENCE counter; CREATE SEQUENCE dropped");
      session.execute("CREATE TEMP TABLE scratch (id int DEFAULT nextval('counter'))");
      database.raiseClusterVersion();
      other.execute("ALTER SEQUENCE counter RENAME TO renamed");
      session.execute("CREATE TEMP TABLE later (id int DEFAULT nextval('dropped'))");
      other.execute("DROP SEQUENCE dropped CASCADE");

      assertThat(session.getSqlState(INSERT)).isEqualTo("42P01");
      assertThat(session.query("INSERT INTO later DEFAULT VALUES RETURNING id IS NULL"))
          .containsExactly("t");
    }
  }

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
