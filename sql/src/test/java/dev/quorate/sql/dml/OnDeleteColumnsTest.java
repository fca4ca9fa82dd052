package dev.quorate.sql.dml;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.DatabaseTest;
import dev.quorate.sql.codec.KeySpace;
import dev.quorate.transaction.ColumnMasks;
import dev.quorate.transaction.Isolation;
import dev.quorate.transaction.Transaction;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** ON DELETE SET NULL and SET DEFAULT with a column list. */
class OnDeleteColumnsTest extends DatabaseTest {
  private static final String CREATE_TABLES =
      """
      CREATE TABLE author (tenant int, id int, PRIMARY KEY (tenant, id));
      CREATE TABLE post (tenant int, author int DEFAULT 0, title text);
      INSERT INTO author VALUES (1, 0), (1, 2);
      INSERT INTO post VALUES (1, 2)
      """;
  private static final String ADD_KEY =
      "ALTER TABLE post ADD FOREIGN KEY (tenant, author) REFERENCES author ";

  @BeforeEach
  void createTables() {
    session.execute(CREATE_TABLES);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '!',
      textBlock =
          """
          ON DELETE SET NULL (author) ! DELETE FROM author ! 1|NULL
          ON UPDATE CASCADE ON DELETE SET DEFAULT (author, author) ! DELETE FROM author WHERE id = 2 ! 1|0
          ON DELETE SET NULL (author) ON UPDATE SET NULL ! UPDATE author SET id = id + 1 ! NULL|NULL
          """)
  void onlyADeletionIsLimitedToTheListedColumns(String actions, String write, String expectedRow) {
    session.execute(ADD_KEY + actions);
    database.switchEngine();
    session.execute(write);

    assertThat(session.query("SELECT tenant, author FROM post")).containsExactly(expectedRow);
  }

  @ParameterizedTest
  @CsvSource({
    "ON DELETE SET NULL (title), 42P10",
    "ON DELETE SET NULL (missing), 42703",
    "ON DELETE CASCADE (author), 42601",
    "ON UPDATE SET NULL (author), 0A000",
    "MATCH FULL ON DELETE SET NULL (author); DELETE FROM author, 23503",
    "ON DELETE SET DEFAULT (author); DELETE FROM author, 23503"
  })
  void invalidListOrResultIsRefused(String script, String expectedSqlState) {
    assertThat(session.getSqlState(ADD_KEY + script)).isEqualTo(expectedSqlState);
  }

  @Test
  void catalogShowsTheListAfterARename() {
    session.execute(
        ADD_KEY + "ON DELETE SET NULL (author); ALTER TABLE post RENAME author TO writer");

    assertThat(
            session.query(
                "SELECT confdelsetcols, pg_get_constraintdef(oid) FROM pg_constraint WHERE contype = 'f'"))
        .containsExactly(
            "{2}|FOREIGN KEY (tenant, writer) REFERENCES author(tenant, id) ON DELETE SET NULL (writer)");
  }

  @Test
  void keyWithoutAListKeepsItsEncoding() {
    session.execute(ADD_KEY + "ON DELETE SET NULL");
    int oid = Integer.parseInt(session.query("SELECT 'post'::regclass::oid").getFirst());
    Transaction reader = database.getStorage().begin(Isolation.READ_COMMITTED);
    byte[] record =
        reader.runStatement(() -> reader.get(KeySpace.CATALOG.getPrefix(oid), ColumnMasks.ALL));
    reader.rollback();

    assertThat(record)
        .asString(StandardCharsets.UTF_8)
        .contains("SET_NULL")
        .doesNotContain("onDeleteColumns");
  }
}
