package dev.quorate.sql.dml;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.DatabaseTest;
import dev.quorate.sql.TestDatabase;
import dev.quorate.sql.catalog.ClusterVersion;
import dev.quorate.transaction.MemoryBudget;
import dev.quorate.transaction.control.MemoryLimits;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Statements whose writes, and whose queued events, are several times their memory limits. */
class SpilledStatementTest extends DatabaseTest {
  private static final int ROW_COUNT = 12_000;

  @Override
  protected TestDatabase createDatabase(Path directory) {
    return new TestDatabase(
        directory,
        ClusterVersion.NEWEST,
        new MemoryLimits(
            600_000,
            new MemoryBudget(1 << 26, () -> false),
            1 << 20,
            Duration.ofSeconds(1),
            200_000));
  }

  @BeforeEach
  void createParents() {
    session.execute(
        """
        SET work_mem = '256kB';
        CREATE TABLE parent (id int PRIMARY KEY, dropped int, amount int);
        ALTER TABLE parent DROP dropped;
        INSERT INTO parent SELECT n, n FROM generate_series(1, %d) n
        """
            .formatted(ROW_COUNT));
  }

  @Test
  void rowTriggersFireInOrderWithBothRows() {
    session.execute(
        """
        CREATE TABLE audit (number serial, old_amount int, new_amount int);
        CREATE FUNCTION record_change() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          INSERT INTO audit (old_amount, new_amount) VALUES (OLD.amount, NEW.amount); RETURN NULL;
        END $$;
        CREATE TRIGGER record_change AFTER UPDATE OR DELETE ON parent
          FOR EACH ROW EXECUTE FUNCTION record_change();
        UPDATE parent SET amount = -amount;
        DELETE FROM parent
        """);

    assertThat(
            session.query(
                """
                SELECT count(*) FILTER (WHERE old_amount = number AND new_amount = -number),
                  count(*) FILTER (WHERE old_amount = %d - number AND new_amount IS NULL)
                FROM audit
                """
                    .formatted(ROW_COUNT)))
        .containsExactly(ROW_COUNT + "|" + ROW_COUNT);
  }

  @Test
  void transitionTablesHoldEveryRow() {
    session.execute(
        """
        CREATE TABLE audit (row_count bigint);
        CREATE FUNCTION count_changes() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          INSERT INTO audit SELECT count(*) FROM before b JOIN after a USING (id)
            WHERE a.amount = b.amount + 1;
          RETURN NULL;
        END $$;
        CREATE TRIGGER count_changes AFTER UPDATE ON parent
          REFERENCING OLD TABLE AS before NEW TABLE AS after EXECUTE FUNCTION count_changes();
        UPDATE parent SET amount = amount + 1
        """);

    assertThat(session.query("TABLE audit")).containsExactly("" + ROW_COUNT);
  }

  @ParameterizedTest
  @CsvSource({"parent_id, true", "id, false"})
  void actionsReachEveryChild(String keyColumn, boolean isIndexed) {
    session.execute(
        """
        CREATE TABLE child (id int, parent_id bigint REFERENCES parent ON UPDATE CASCADE
          ON DELETE CASCADE, PRIMARY KEY (%s));
        INSERT INTO child SELECT id, id FROM parent;
        UPDATE parent SET id = -id
        """
            .formatted(keyColumn));
    assertThat(session.query("SELECT count(*) FROM child WHERE parent_id = -id"))
        .as("with an index: " + isIndexed)
        .containsExactly("" + ROW_COUNT);

    session.execute("DELETE FROM parent WHERE id < -1");
    assertThat(session.query("TABLE child")).containsExactly("1|-1");
  }

  @Test
  void lastQueuedCheckFindsItsChild() {
    session.execute(
        "CREATE TABLE child (parent_id int REFERENCES parent); INSERT INTO child VALUES (%d)"
            .formatted(ROW_COUNT));

    assertThat(session.getSqlState("DELETE FROM parent")).isEqualTo("23503");
    assertThat(session.execute("DELETE FROM parent WHERE id < " + ROW_COUNT).tag)
        .isEqualTo("DELETE " + (ROW_COUNT - 1));
  }

  /** Each row refers to the next, so each leaves a check. Only the last reference varies. */
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      textBlock =
          """
          int     ; bigint    ; %s                     ; 5000000000
          text    ; varchar   ; 'k' || %s              ; 'missing'::text
          numeric ; int       ; %s                     ; -1
          date    ; timestamp ; date '2000-01-01' + %s ; timestamp '2000-01-02 12:00'
          """)
  void checksOfLaterParentsKeepTheirValues(
      String parentType, String childType, String keyFormat, String missingKey) {
    session.execute(
        "CREATE TABLE chain (id %s PRIMARY KEY, next_id %s REFERENCES chain)"
            .formatted(parentType, childType));
    String insert =
        "INSERT INTO chain SELECT %s, CASE WHEN n < %d THEN %s ELSE @ END FROM generate_series(1, %d) n"
            .formatted(
                keyFormat.formatted("n"), ROW_COUNT, keyFormat.formatted("(n + 1)"), ROW_COUNT);

    assertThat(session.getSqlState(insert.replace("@", missingKey))).isEqualTo("23503");
    assertThat(session.getSqlState(insert.replace("@", keyFormat.formatted("1"))))
        .isEqualTo("00000");
  }

  @Test
  void deferrableUniqueIsCheckedAfterAllRows() {
    session.execute("ALTER TABLE parent ADD UNIQUE (amount) DEFERRABLE");

    assertThat(
            session.getSqlState(
                "UPDATE parent SET amount = least(amount + 1, %d)".formatted(ROW_COUNT)))
        .isEqualTo("23505");
    assertThat(session.getSqlState("UPDATE parent SET amount = amount + 1")).isEqualTo("00000");
  }

  @Test
  void deferredCheckSeesSpilledWrites() {
    session.execute(
        """
        CREATE TABLE child (parent_id int REFERENCES parent INITIALLY DEFERRED);
        BEGIN; INSERT INTO child VALUES (-7); UPDATE parent SET amount = 0
        """);
    assertThat(session.getSqlState("COMMIT")).isEqualTo("23503");

    session.execute(
        """
        BEGIN; INSERT INTO child VALUES (-7);
        INSERT INTO parent SELECT -id FROM parent; COMMIT
        """);
    assertThat(session.query("SELECT count(*) FROM parent")).containsExactly("" + 2 * ROW_COUNT);
  }

  @Test
  void deferredChecksPastTheLimitAreRefused() {
    session.execute("CREATE TABLE child (parent_id int REFERENCES parent INITIALLY DEFERRED)");

    assertThat(session.getSqlState("DELETE FROM parent")).isEqualTo("54000");
    assertThat(session.query("SELECT count(*) FROM parent")).containsExactly("" + ROW_COUNT);
  }

  @Test
  void savepointUndoesSpilledRowsAndIndexEntries() {
    session.execute(
        """
        CREATE UNIQUE INDEX ON parent (amount);
        BEGIN; UPDATE parent SET amount = -amount; SAVEPOINT negated;
        DELETE FROM parent WHERE id > 1; INSERT INTO parent VALUES (2, -3);
        ROLLBACK TO negated
        """);
    assertThat(session.getSqlState("INSERT INTO parent VALUES (0, -3)")).isEqualTo("23505");
    session.execute("ROLLBACK TO negated; INSERT INTO parent VALUES (0, 3); COMMIT");

    assertThat(session.query("SELECT count(*) FROM parent WHERE amount = -id AND amount < 0"))
        .containsExactly("" + ROW_COUNT);
    assertThat(session.query("SELECT id FROM parent WHERE amount = 3")).containsExactly("0");
  }

  @Test
  void loopOverAQueryKeepsItsSnapshotThroughSpills() {
    session.execute(
        """
        BEGIN; UPDATE parent SET amount = 1;
        DO $$ DECLARE item record; BEGIN
          FOR item IN SELECT * FROM parent ORDER BY id LOOP
            UPDATE parent SET amount = amount + item.amount WHERE id = item.id + 1;
          END LOOP;
        END $$; COMMIT
        """);

    assertThat(session.query("SELECT sum(amount) FROM parent"))
        .containsExactly("" + (2 * ROW_COUNT - 1));
  }

  @Test
  void concurrentIndexBuildWaitsForItsSpilledBatches() {
    assertThat(
            session.getSqlState(
                "CREATE UNIQUE INDEX CONCURRENTLY ON parent ((id %% %d))".formatted(ROW_COUNT - 1)))
        .isEqualTo("23505");
    session.execute("CREATE INDEX CONCURRENTLY ON parent (amount)");

    assertThat(session.query("SELECT id FROM parent WHERE amount = " + ROW_COUNT))
        .containsExactly("" + ROW_COUNT);
  }

  @Test
  void truncateAndIndexBuildFollowSpilledWrites() {
    session.execute(
        """
        BEGIN; UPDATE parent SET amount = 0; TRUNCATE parent;
        INSERT INTO parent SELECT n, -n FROM generate_series(1, %d) n;
        CREATE INDEX ON parent (amount); DELETE FROM parent WHERE id = 5; COMMIT
        """
            .formatted(ROW_COUNT));

    assertThat(session.query("SELECT id FROM parent WHERE amount BETWEEN -6 AND 0 ORDER BY amount"))
        .containsExactly("6", "4", "3", "2", "1");
    assertThat(session.query("SELECT count(*) FROM parent")).containsExactly("" + (ROW_COUNT - 1));
  }
}
