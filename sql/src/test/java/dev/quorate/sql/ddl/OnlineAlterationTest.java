package dev.quorate.sql.ddl;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.DatabaseTest;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The schema changes that neither block writers nor fail their transactions. */
class OnlineAlterationTest extends DatabaseTest {
  private static final String VALIDATE_KEY = "ALTER TABLE child VALIDATE CONSTRAINT has_parent";

  @BeforeEach
  void createTables() {
    session.execute(
        """
        CREATE TABLE parent (id int PRIMARY KEY);
        CREATE TABLE child (
          id int PRIMARY KEY, parent_id int, amount numeric(4,2), code varchar(3), tags varchar(3)[]);
        CREATE INDEX ON child (amount);
        CREATE INDEX ON child (lower(code));
        INSERT INTO parent VALUES (1), (2);
        INSERT INTO child VALUES (1, 1, 1.5, 'A', '{a}')
        """);
    session.execute("SET lock_timeout = '1s'");
    other.execute("SET lock_timeout = '1s'");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "VALIDATE CONSTRAINT positive",
        "VALIDATE CONSTRAINT has_parent",
        "ALTER amount TYPE numeric(9,2)",
        "ALTER amount TYPE numeric",
        "ALTER amount TYPE numeric(9,2) USING amount::numeric(9,2)",
        "ALTER code TYPE varchar(9)",
        "ALTER code TYPE varchar USING code",
        "ALTER tags TYPE varchar(9)[]"
      })
  void runsBesideAnOpenWriterWithoutARewrite(String action) {
    addConstraints();
    int storageId = getStorageId();
    other.execute("BEGIN; SELECT * FROM child; INSERT INTO child VALUES (2, 1, 2, 'b')");
    session.execute("BEGIN; ALTER TABLE child " + action);
    other.execute("UPDATE child SET amount = 3 WHERE id = 1; DELETE FROM parent WHERE id = 2");
    session.execute("COMMIT");
    other.execute("INSERT INTO child VALUES (3, 1, 4.25, 'c'); COMMIT");

    assertThat(getStorageId()).isEqualTo(storageId);
    assertThat(session.query("SELECT amount FROM child WHERE amount > 0 ORDER BY amount"))
        .containsExactly("2.00", "3.00", "4.25");
    assertThat(session.query("SELECT id FROM child WHERE lower(code) = 'a'")).containsExactly("1");
  }

  @Test
  void wideningUnderAnExpressionIndexDoesNotRewriteTheTable() {
    session.execute("CREATE INDEX ON child ((parent_id << 31)) WHERE parent_id > 0");
    int storageId = getStorageId();

    session.execute("ALTER TABLE child ALTER parent_id TYPE bigint, ALTER code TYPE text");

    assertThat(getStorageId()).isEqualTo(storageId);
    assertThat(
            session.query(
                "SELECT id FROM child WHERE parent_id << 31 = 2147483648 AND parent_id > 0"))
        .containsExactly("1");
  }

  @Test
  void widenedColumnsTakeTheNewLimit() {
    session.execute("ALTER TABLE child ALTER amount TYPE numeric(5,2), ALTER code TYPE varchar(4)");
    other.execute("UPDATE child SET amount = 999.99, code = 'abcd'");
    assertThat(other.getSqlState("UPDATE child SET amount = 1000")).isEqualTo("22003");
    assertThat(other.getSqlState("UPDATE child SET code = 'abcde'")).isEqualTo("22001");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "amount TYPE numeric(9,3)",
        "amount TYPE numeric(3,2)",
        "amount TYPE numeric(9,2) USING amount::numeric(9,0)",
        "amount TYPE numeric(9,2) USING id",
        "code TYPE varchar(2)",
        "parent_id TYPE bigint"
      })
  void otherTypeChangesWaitForWriters(String change) {
    other.execute("RESET lock_timeout");
    session.execute("BEGIN; INSERT INTO child VALUES (2)");
    CompletableFuture<String> alteration = startBlocked("ALTER TABLE child ALTER " + change);
    session.execute("COMMIT");
    assertThat(alteration.join()).isEqualTo("00000");
  }

  @Test
  void addedConstraintAppliesToATransactionThatHasReadTheTable() {
    other.execute("BEGIN; SELECT * FROM child");
    addConstraints();
    other.execute("INSERT INTO child VALUES (2, 1, 1); SAVEPOINT valid");
    assertThat(other.getSqlState("INSERT INTO child VALUES (3, 1, -1)")).isEqualTo("23514");
    assertThat(other.getSqlState("ROLLBACK TO valid; COMMIT")).isEqualTo("00000");
  }

  @ParameterizedTest
  @ValueSource(strings = {"INSERT INTO parent VALUES (3)", "INSERT INTO child VALUES (3, 1)"})
  void newForeignKeyWaitsForAWriterWithoutDeadlock(String firstWrite) {
    other.execute("RESET lock_timeout");
    session.execute("BEGIN; " + firstWrite);
    CompletableFuture<String> addition =
        startBlocked("ALTER TABLE child ADD FOREIGN KEY (parent_id) REFERENCES parent");
    session.execute("INSERT INTO child VALUES (2, 9); COMMIT");
    assertThat(addition.join()).isEqualTo("23503");
  }

  @Test
  void validationSeesOwnCorrectionsButNotUncommittedOnesOfOthers() {
    session.execute("INSERT INTO child VALUES (2, 7, -1)");
    addConstraints();
    other.execute("BEGIN; DELETE FROM child WHERE id = 2");
    assertThat(session.getSqlState(VALIDATE_KEY)).isEqualTo("23503");
    assertThat(session.getSqlState("ALTER TABLE child VALIDATE CONSTRAINT positive"))
        .isEqualTo("23514");
    other.execute("ROLLBACK");

    session.execute("BEGIN; INSERT INTO parent VALUES (7); " + VALIDATE_KEY + "; COMMIT");
    assertThat(session.query("SELECT conname FROM pg_constraint WHERE NOT convalidated"))
        .containsExactly("positive");
  }

  /** A validation that mixed snapshots would miss the moving orphan, or report a deleted child. */
  @Test
  void validationReadsOneSnapshot() {
    session.execute(
        """
        INSERT INTO parent SELECT generate_series(3, 40000);
        INSERT INTO child SELECT id, id FROM generate_series(3, 40000) id;
        INSERT INTO child VALUES (99999, -1)
        """);
    addConstraints();
    String moveOrphan = "UPDATE child SET id = -id WHERE id IN (99999, -99999)";
    assertThat(validateDuring(moveOrphan)).containsOnly("23503");

    session.execute("DELETE FROM child WHERE parent_id = -1");
    String deletePair =
        """
        WITH gone AS (DELETE FROM child WHERE id = (SELECT max(id) FROM child) AND id > 3 RETURNING id)
        DELETE FROM parent WHERE id = (SELECT id FROM gone)
        """;
    assertThat(validateDuring(deletePair)).containsOnly("00000");
  }

  private List<String> validateDuring(String write) {
    AtomicBoolean isDone = new AtomicBoolean();
    CompletableFuture<?> writer =
        runInBackground(() -> {
          while (!isDone.get()) {
            other.execute(write);
          }
          return true;
        });
    List<String> sqlStates = new ArrayList<>();
    for (int attempt = 0; attempt < 5; attempt++) {
      sqlStates.add(session.getSqlState("BEGIN; " + VALIDATE_KEY));
      session.execute("ROLLBACK");
    }
    isDone.set(true);
    writer.join();
    return sqlStates;
  }

  private void addConstraints() {
    session.execute(
        """
        ALTER TABLE child ADD CONSTRAINT positive CHECK (amount > 0) NOT VALID,
          ADD CONSTRAINT has_parent FOREIGN KEY (parent_id) REFERENCES parent NOT VALID
        """);
  }

  private int getStorageId() {
    return ((Table) readCatalog().findRelation(Catalog.PUBLIC_SCHEMA_OID, "child")).storageId();
  }
}
