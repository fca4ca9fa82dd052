package dev.quorate.sql.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.TestDatabase;
import dev.quorate.sql.TestSession;
import dev.quorate.transaction.Isolation;
import dev.quorate.transaction.Transaction;
import dev.quorate.transaction.WouldBlockException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One engine changes the schema, and the other catches up as a follower's would. */
class CatalogChangeLogTest {
  private TestDatabase database;
  private TestSession session;

  @BeforeEach
  void createTables(@TempDir Path directory) {
    database = new TestDatabase(directory);
    session = database.connect();
    for (int index = 0; index < 500; index++) {
      session.execute("CREATE TABLE t%d (id int)".formatted(index));
    }
    session.execute(
        "CREATE TYPE mood AS ENUM ('sad'); CREATE TABLE diary AS SELECT 'sad'::mood AS m");
    database.switchEngine();
    assertThat(canLoadWithinShortStatement()).isFalse();
    session.execute("SELECT FROM t0");
    database.switchEngine();
  }

  @AfterEach
  void closeDatabase() {
    session.close();
    database.close();
  }

  /** A short statement reads at most 400 keys. */
  private boolean canLoadWithinShortStatement() {
    Transaction transaction = database.getStorage().begin(Isolation.SERIALIZABLE);
    transaction.setBlocking(false);
    transaction.allowDiskReads();
    try {
      transaction.runStatement(() -> database.getEngine().getCatalog(transaction));
      return true;
    } catch (WouldBlockException _) {
      return false;
    } finally {
      transaction.rollback().join();
    }
  }

  @Test
  void otherNodeReadsOnlyWhatChanged() {
    session.execute("ALTER TABLE t1 RENAME TO old; ALTER TABLE t2 RENAME TO t1; DROP TABLE t3");
    session.execute("BEGIN; DROP TABLE t4; ROLLBACK");
    session.execute("COMMENT ON TABLE t5 IS 'five'; ALTER TYPE mood RENAME VALUE 'sad' TO 'blue'");
    database.switchEngine();

    assertThat(canLoadWithinShortStatement()).isTrue();
    assertThat(
            session.query(
                "SELECT relname FROM pg_class WHERE relname ~ '^(old|t[1-4])$' ORDER BY oid"))
        .containsExactly("old", "t1", "t4");
    assertThat(session.query("SELECT obj_description('t5'::regclass, 'pg_class')"))
        .containsExactly("five");
    assertThat(session.query("SELECT m FROM diary")).containsExactly("blue");
  }

  @Test
  void nodeThatMissedMoreThanTheLogReadsEverything() {
    session.execute("DROP TABLE t1; BEGIN");
    for (int index = 0; index < CatalogChangeLog.ENTRY_COUNT; index++) {
      session.execute("COMMENT ON TABLE t5 IS '%d'".formatted(index));
    }
    session.execute("COMMIT");
    database.switchEngine();

    assertThat(session.getSqlState("SELECT FROM t1")).isEqualTo("42P01");
    assertThat(session.query("SELECT obj_description('t5'::regclass, 'pg_class')"))
        .containsExactly(String.valueOf(CatalogChangeLog.ENTRY_COUNT - 1));
  }
}
