package dev.quorate.sql.ddl;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.TestDatabase;
import dev.quorate.sql.TestSession;
import dev.quorate.sql.catalog.ClusterVersion;
import dev.quorate.sql.codec.KeySpace;
import dev.quorate.transaction.ColumnMasks;
import dev.quorate.transaction.Isolation;
import dev.quorate.transaction.Transaction;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An earlier release is simulated by removing the text casts that kept the literals unresolved. */
class LiteralMigrationTest {
  private TestDatabase database;
  private TestSession session;

  @BeforeEach
  void createDefinitions(@TempDir Path directory) {
    database = new TestDatabase(directory, ClusterVersion.V1);
    session = database.connect();
    session.execute(
        """
        CREATE TABLE booking (
          starts_at timestamptz DEFAULT '2026-06-02'::text::timestamptz
            CHECK (starts_at >= '2026-06-01'::text::timestamptz),
          created_at timestamptz DEFAULT 'now'::text::timestamptz);
        CREATE VIEW opening AS
          SELECT '2026-06-01'::text::timestamptz AS opens_at, '09:00'::text::timetz AS daily;
        CREATE ROLE guest;
        CREATE VIEW denied AS SELECT starts_at > '2026-06-01'::text::timestamptz FROM booking;
        ALTER VIEW denied OWNER TO guest
        """);
    List.of("booking", "opening", "denied").forEach(name -> removeText(name, "::text"));
    database.failOver();
  }

  @AfterEach
  void closeDatabase() {
    session.close();
    database.close();
  }

  @Test
  void literalFollowsTheTimeZoneAndTheClockOfEachUse() {
    database.raiseClusterVersion();
    String insert = "INSERT INTO booking VALUES ('2026-05-31 20:00+00')";
    assertThat(session.getSqlState(insert)).isEqualTo("23514");
    session.execute("SET timezone = 'Asia/Tokyo'");
    session.execute(insert);
    assertThat(session.query("SELECT * FROM opening"))
        .containsExactly("2026-06-01 00:00:00+09|09:00:00+09");
    for (int day = 0; day < 2; day++) {
      database.setClockOffset(Duration.ofDays(day));
      assertThat(
              session.query(
                  "INSERT INTO booking DEFAULT VALUES RETURNING starts_at, created_at = now()"))
          .containsExactly("2026-06-02 00:00:00+09|t");
    }
    session.execute("GRANT SELECT ON booking TO guest; INSERT INTO booking VALUES ('2026-06-01')");
    assertThat(session.query("SELECT * FROM denied ORDER BY 1"))
        .containsExactly("f", "t", "t", "t");
  }

  @Test
  void definitionsStateTheirMeaningAfterTheMigration() {
    database.raiseClusterVersion();

    assertThat(session.query("SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef ORDER BY adnum"))
        .containsExactly("('2026-06-02'::text)::timestamptz", "('now'::text)::timestamptz");
    assertThat(
            session.query(
                "SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE contype = 'c'"))
        .singleElement()
        .asString()
        .contains("'2026-06-01'::text");
    assertThat(session.query("SELECT pg_get_viewdef('opening')"))
        .singleElement()
        .asString()
        .contains("'2026-06-01'::text", "'09:00'::text");
  }

  @Test
  void literalOfSeveralTypesFollowsTheTimeZone() {
    session.execute(
        """
        CREATE TABLE period (day date, moment timestamptz);
        INSERT INTO period VALUES ('2026-01-01', '2026-05-31 15:00+00');
        CREATE VIEW covered AS SELECT '2026-06-01 00:00+03' BETWEEN day AND moment AS is_inside,
          '2026-06-01 00:00+03' NOT IN (day, moment) AS is_other FROM period
        """);
    removeText("covered", "+03");
    database.failOver();
    database.raiseClusterVersion();
    assertThat(session.query("TABLE covered")).containsExactly("f|t");
    session.execute("SET timezone = 'Asia/Tokyo'");
    assertThat(session.query("TABLE covered")).containsExactly("t|f");
  }

  private void removeText(String relationName, String text) {
    int oid =
        Integer.parseInt(session.query("SELECT '" + relationName + "'::regclass::oid").getFirst());
    byte[] key = KeySpace.CATALOG.getPrefix(oid);
    Transaction transaction = database.getStorage().begin(Isolation.READ_COMMITTED);
    transaction.runStatement(() -> {
      transaction.lockSchema();
      String record =
          new String(transaction.get(key, ColumnMasks.ALL), StandardCharsets.ISO_8859_1);
      assertThat(record).contains(text);
      transaction.put(
          key, record.replace(text, "").getBytes(StandardCharsets.ISO_8859_1), ColumnMasks.ALL);
      transaction.markSchemaChanged();
      return null;
    });
    transaction.commit().join();
  }
}
