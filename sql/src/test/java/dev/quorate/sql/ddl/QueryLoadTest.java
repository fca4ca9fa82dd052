package dev.quorate.sql.ddl;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.TestDatabase;
import dev.quorate.sql.TestSession;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class QueryLoadTest {
  private static final String COPY = "CREATE TEMP TABLE duplicate AS SELECT * FROM item";
  private static final String UPDATE = "UPDATE item SET weight = weight + 1 WHERE id = 1";

  private TestDatabase database;
  private TestSession loader;
  private TestSession writer;

  @BeforeEach
  void createTables(@TempDir Path directory) {
    database = new TestDatabase(directory);
    loader = database.connect();
    writer = database.connect();
    loader.execute(
        """
        CREATE TABLE item (id int PRIMARY KEY, weight int);
        CREATE TABLE other (id int);
        CREATE FUNCTION add_other() RETURNS int LANGUAGE sql AS 'INSERT INTO other VALUES (1) RETURNING id';
        INSERT INTO item SELECT n, 0 FROM generate_series(1, 20000) n
        """);
  }

  @AfterEach
  void closeDatabase() {
    loader.close();
    writer.close();
    database.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        COPY,
        "BEGIN ISOLATION LEVEL READ COMMITTED; CREATE TABLE duplicate AS TABLE item; COMMIT"
      })
  void copyHasItsSnapshotAlthoughTheSourceChangesDuringTheLoad(String script) {
    database.setSideTransactionListener(() -> writer.execute(UPDATE));
    loader.execute(script);
    assertThat(loader.query("SELECT sum(weight) FROM item")).containsExactly("1");
    assertThat(loader.query("SELECT count(*), sum(weight) FROM duplicate"))
        .containsExactly("20000|0");
  }

  @Test
  void readCommittedRefreshCommitsAlthoughTheSourceChanges() {
    loader.execute("CREATE MATERIALIZED VIEW total AS SELECT sum(weight) FROM item");
    writer.execute(UPDATE);
    loader.execute("BEGIN ISOLATION LEVEL READ COMMITTED; REFRESH MATERIALIZED VIEW total");
    writer.execute(UPDATE);
    loader.execute("SELECT pg_current_xact_id(); COMMIT");
    assertThat(loader.query("TABLE total")).containsExactly("1");
  }

  @Test
  void serializableCopyFailsIfTheSourceChangesDuringTheLoad() {
    database.setSideTransactionListener(() -> writer.execute(UPDATE));
    assertThat(loader.getSqlState("BEGIN; CREATE TABLE duplicate AS TABLE item; COMMIT"))
        .isEqualTo("40001");
  }

  @ParameterizedTest
  @ValueSource(strings = {"DROP TABLE item", "INSERT INTO other VALUES (1)", "TABLE item"})
  void laterStatementNeedsAnUnchangedSource(String sql) {
    loader.execute("BEGIN; " + COPY);
    writer.execute(UPDATE);
    assertThat(loader.getSqlState(sql + "; COMMIT")).isEqualTo("40001");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO other VALUES (1); " + COPY,
        COPY + "; INSERT INTO other VALUES (1)",
        "CREATE TEMP TABLE duplicate AS WITH added AS (INSERT INTO other VALUES (1)) TABLE item",
        "CREATE TEMP TABLE duplicate AS SELECT *, (SELECT add_other()) FROM item",
        "DO $$ BEGIN " + COPY + "; END $$"
      })
  void transactionWithOtherWorkIsValidated(String script) {
    loader.execute("BEGIN; " + script);
    writer.execute(UPDATE);
    assertThat(loader.getSqlState("COMMIT")).isEqualTo("40001");
  }
}
