package dev.quorate.sql.ddl;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.TestDatabase;
import dev.quorate.sql.TestSession;
import dev.quorate.sql.catalog.ClusterVersion;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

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
  @ExpectedToFail(
      value = "a claim has no name, so any dropped object explains a missing sequence",
      withExceptions = AssertionError.class)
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
    }
  }
}
