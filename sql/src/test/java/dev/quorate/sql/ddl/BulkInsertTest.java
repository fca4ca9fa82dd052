package dev.quorate.sql.ddl;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.DatabaseTest;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** INSERT ... SELECT into a table that its transaction has truncated. */
class BulkInsertTest extends DatabaseTest {
  private static final String SOURCE = " FROM generate_series(1, 20000) n";

  /** A bulk load records its storage in a side transaction. */
  private final AtomicInteger sideTransactionCount = new AtomicInteger();

  @BeforeEach
  void truncateTable() {
    session.execute(
        """
        CREATE TABLE item (
          id serial PRIMARY KEY, code int NOT NULL UNIQUE CHECK (code >= 0),
          doubled int GENERATED ALWAYS AS (code * 2) STORED);
        INSERT INTO item VALUES (0, 0);
        CREATE FUNCTION count_items() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM item'
        """);
    session.execute("BEGIN; TRUNCATE item; SAVEPOINT empty");
    database.setSideTransactionListener(sideTransactionCount::incrementAndGet);
  }

  @Test
  void loadHasDefaultsAndIndexesAndIsUndoneBySavepoint() {
    String insert = "INSERT INTO item (code) SELECT 20001 - n" + SOURCE;
    assertThat(session.execute(insert).tag).isEqualTo("INSERT 0 20000");
    assertThat(sideTransactionCount).hasPositiveValue();
    session.execute("ROLLBACK TO empty");
    assertThat(session.query("SELECT count(*) FROM item")).containsExactly("0");

    session.execute(insert + "; INSERT INTO item (code) VALUES (0)");
    assertThat(other.query("SELECT count(*) FROM item")).containsExactly("1");
    session.execute("COMMIT");
    database.failOver();

    assertThat(other.query("SELECT id, doubled FROM item WHERE code = 3"))
        .containsExactly("39998|6");
    assertThat(other.query("SELECT count(*) FROM item")).containsExactly("20001");
  }

  @ParameterizedTest
  @CsvSource({"n % 19999, 23505", "19999 - n, 23514", "'nullif(n, 20000)', 23502"})
  void loadChecksConstraints(String code, String expectedState) {
    assertThat(session.getSqlState("INSERT INTO item (code) SELECT " + code + SOURCE))
        .isEqualTo(expectedState);
  }

  @Test
  @ExpectedToFail("A load finds duplicates when it sorts, after its last row")
  void duplicateIsReportedBeforeTheErrorOfALaterRow() {
    assertThat(
            session.getSqlState(
                "INSERT INTO item (code) SELECT n % 10000 + 0 / (20000 - n)" + SOURCE))
        .isEqualTo("23505");
  }

  @Test
  void volatileFunctionSeesTheEarlierRows() {
    session.execute("INSERT INTO item (code) SELECT count_items() FROM generate_series(1, 5)");
    assertThat(session.query("SELECT sum(code) FROM item")).containsExactly("10");
  }

  /**
   * The first attempt draws row IDs, and wide rows start the loader before the rerun has used
   * those.
   */
  @ParameterizedTest
  @ValueSource(ints = {10, 20_000, 60_000})
  void loadWithoutPrimaryKeyStoresEveryRow(int rowBytes) {
    other.execute(
        """
        CREATE TABLE document (id int PRIMARY KEY, body text);
        INSERT INTO document SELECT n, repeat('x', CASE WHEN n > 200 THEN 1 ELSE %d END) FROM generate_series(1, 3000) n;
        SELECT count(*) FROM document
        """
            .formatted(rowBytes));
    session.execute("CREATE TABLE duplicate (id int, body text)");

    assertThat(session.execute("INSERT INTO duplicate TABLE document").tag)
        .isEqualTo("INSERT 0 3000");
    assertThat(session.query("SELECT count(DISTINCT id) FROM duplicate")).containsExactly("3000");
  }

  @Test
  void copyKeepsTheRowsThatADomainCheckInserts() {
    session.execute(
        """
        CREATE FUNCTION add_row(int) RETURNS bool LANGUAGE plpgsql AS
          'BEGIN IF $1 > 0 THEN INSERT INTO entry VALUES (-$1); END IF; RETURN true; END';
        CREATE DOMAIN mirrored AS int CHECK (add_row(VALUE));
        CREATE TABLE entry (id mirrored)
        """);
    session.copyIn("COPY entry FROM STDIN", "1\n2\n".getBytes(StandardCharsets.UTF_8));

    assertThat(session.query("TABLE entry")).containsExactlyInAnyOrder("-2", "-1", "1", "2");
  }
}
