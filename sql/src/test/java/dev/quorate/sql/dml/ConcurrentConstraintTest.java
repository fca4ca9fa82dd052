package dev.quorate.sql.dml;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.DatabaseTest;
import dev.quorate.sql.TestSession;
import dev.quorate.transaction.Transaction;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ConcurrentConstraintTest extends DatabaseTest {
  private static final String BEGIN = "BEGIN ISOLATION LEVEL READ COMMITTED;";

  @ParameterizedTest
  @ValueSource(strings = {BEGIN, "BEGIN;"})
  void changeOfThePrimaryKeyCommitsWhileADeferredDuplicateWaitsForIt(String begin) {
    session.execute("CREATE TABLE seat (id int PRIMARY KEY, number int UNIQUE INITIALLY DEFERRED)");
    session.execute("INSERT INTO seat VALUES (1, 1)");
    session.execute(begin + "UPDATE seat SET id = 2");
    CompletableFuture<String> blocked =
        startBlocked(begin + "INSERT INTO seat VALUES (3, 1); COMMIT");

    assertThat(session.getSqlState("COMMIT")).isEqualTo("00000");
    assertThat(blocked.join()).isEqualTo("23505");
  }

  @BeforeEach
  void createTables() {
    session.execute(
        """
        CREATE TABLE parent (id int PRIMARY KEY, code int UNIQUE, hits int NOT NULL DEFAULT 0);
        CREATE TABLE child (id int PRIMARY KEY, parent_id int REFERENCES parent, code int REFERENCES parent (code) ON DELETE CASCADE ON UPDATE CASCADE);
        CREATE INDEX ON child (code);
        INSERT INTO parent VALUES (1, 10)
        """);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          INSERT INTO parent VALUES (2, 20)     | COMMIT   | INSERT INTO parent VALUES (2, 21)      | 23505
          INSERT INTO parent VALUES (2, 20)     | COMMIT   | INSERT INTO parent VALUES (3, 20)      | 23505
          INSERT INTO parent VALUES (2, 20)     | ROLLBACK | INSERT INTO parent VALUES (3, 20)      | 00000
          UPDATE parent SET code = 11           | COMMIT   | INSERT INTO parent VALUES (3, 10)      | 00000
          INSERT INTO child VALUES (1, 1)       | COMMIT   | DELETE FROM parent                     | 23503
          INSERT INTO child VALUES (1, 1)       | COMMIT   | UPDATE parent SET id = 2               | 23503
          INSERT INTO child VALUES (1, 1)       | ROLLBACK | DELETE FROM parent                     | 00000
          DELETE FROM parent                    | COMMIT   | INSERT INTO child VALUES (1, 1)        | 23503
          UPDATE parent SET code = 11           | COMMIT   | INSERT INTO child VALUES (1, NULL, 10) | 23503
          DELETE FROM parent                    | ROLLBACK | INSERT INTO child VALUES (1, 1)        | 00000
          SELECT FROM parent FOR UPDATE         | COMMIT   | INSERT INTO child VALUES (1, NULL, 10) | 00000
          SELECT FROM parent FOR KEY SHARE      | COMMIT   | UPDATE parent SET code = 11            | 00000
          INSERT INTO child VALUES (1, 1)       | COMMIT   | UPDATE parent SET code = 11            | 00000
          INSERT INTO child VALUES (1, NULL, 10)| COMMIT   | SELECT FROM parent FOR UPDATE          | 00000
          UPDATE parent SET code = 11           | COMMIT   | INSERT INTO child VALUES (1, 1)        | 00000
          ALTER TABLE parent ADD CHECK (id < 5) | COMMIT   | INSERT INTO parent VALUES (6)          | 23514
          INSERT INTO parent VALUES (6)         | COMMIT   | ALTER TABLE parent ADD CHECK (id < 5)  | 23514
          """)
  void secondWriterWaitsAndSeesTheOutcome(
      String first, String end, String second, String expectedSqlState) {
    session.execute(BEGIN + first);
    CompletableFuture<String> sqlState = startBlocked(BEGIN + second);
    session.execute(end);
    assertThat(sqlState.join()).isEqualTo(expectedSqlState);
  }

  @Test
  void cascadeReachesAChildThatCommittedDuringTheWait() {
    session.execute(BEGIN + "INSERT INTO child VALUES (1, NULL, 10)");
    CompletableFuture<String> sqlState = startBlocked("DELETE FROM parent");
    session.execute("COMMIT");
    assertThat(sqlState.join()).isEqualTo("00000");
    assertThat(session.query("SELECT * FROM child")).isEmpty();
  }

  @Test
  void referencingARowDoesNotBlockUpdatesOfItsOtherColumns() {
    session.execute("BEGIN; INSERT INTO child VALUES (1, 1, 10)");
    assertThat(other.execute("UPDATE parent SET hits = hits + 1, id = id, code = code").tag)
        .isEqualTo("UPDATE 1");
    assertThat(session.getSqlState("COMMIT")).isEqualTo("00000");
  }

  @ParameterizedTest
  @ValueSource(strings = {"id", "code"})
  void concurrentUpsertsLoseNoIncrementAndNeverFail(String arbiter) {
    runClients((client, random) -> {
      int key = 100 + random.nextInt(40);
      client.execute(
          "INSERT INTO parent VALUES (%d, %d, 1) ON CONFLICT (%s) DO UPDATE SET hits = parent.hits + 1"
              .formatted(key, key, arbiter));
    });
    assertThat(session.query("SELECT sum(hits) FROM parent")).containsExactly("1200");
  }

  @Test
  void randomWritersLeaveNoOrphan() {
    List<String> statements =
        List.of(
            "INSERT INTO parent VALUES (%1$d, %2$d)",
            "INSERT INTO child VALUES (%3$d, %1$d, NULL)",
            "INSERT INTO child VALUES (%3$d, NULL, %2$d)",
            "UPDATE parent SET code = %2$d WHERE id = %1$d",
            "UPDATE child SET parent_id = %1$d WHERE id = %3$d",
            "DELETE FROM child WHERE id = %3$d",
            "DELETE FROM parent WHERE id = %1$d");
    runClients((client, random) -> {
      String sql =
          statements
              .get(random.nextInt(statements.size()))
              .formatted(random.nextInt(5), random.nextInt(5), random.nextInt(8));
      assertThat(client.getSqlState(BEGIN + sql + "; COMMIT"))
          .isIn("00000", "23503", "23505", "40P01");
      client.execute("ROLLBACK");
      assertThat(
              client.query(
                  "SELECT * FROM child c WHERE (parent_id IS NOT NULL AND NOT EXISTS (SELECT FROM parent WHERE id = c.parent_id)) OR (code IS NOT NULL AND NOT EXISTS (SELECT FROM parent WHERE code = c.code))"))
          .isEmpty();
    });
  }

  private void runClients(BiConsumer<TestSession, Random> step) {
    IntStream.range(0, 4)
        .mapToObj(seed ->
            runInBackground(() -> {
              try (TestSession client = database.connect()) {
                Random random = new Random(seed);
                for (int count = 0; count < 300; count++) {
                  step.accept(client, random);
                }
                return seed;
              }
            }))
        .toList()
        .forEach(CompletableFuture::join);
  }

  @Test
  void deferredUniqueKeyAdmitsOneOfTwoConcurrentDuplicates() {
    session.execute("CREATE TABLE seat (id int PRIMARY KEY, number int UNIQUE INITIALLY DEFERRED)");
    session.execute("BEGIN ISOLATION LEVEL READ COMMITTED; INSERT INTO seat VALUES (1, 7)");
    other.execute("BEGIN ISOLATION LEVEL READ COMMITTED; INSERT INTO seat VALUES (2, 7)");
    session.execute("SET CONSTRAINTS ALL IMMEDIATE");
    CompletableFuture<String> commit = startBlocked("COMMIT");
    session.execute("COMMIT");

    assertThat(commit.join()).isEqualTo("23505");
    assertThat(session.query("SELECT id FROM seat")).containsExactly("1");
  }

  @Test
  void deferrableUniqueKeyWaitsForTheDeletionOfItsDuplicate() {
    session.execute("CREATE TABLE seat (id int PRIMARY KEY, number int UNIQUE DEFERRABLE)");
    session.execute("INSERT INTO seat VALUES (1, 7); BEGIN; DELETE FROM seat");
    CompletableFuture<String> insert = startBlocked("INSERT INTO seat VALUES (2, 7)");
    session.execute("COMMIT");

    assertThat(insert.join()).isEqualTo("00000");
  }

  @ParameterizedTest
  @ValueSource(strings = {"UNIQUE", "REFERENCES parent"})
  void checksOfRolledBackWritesCountTowardTheSizeLimit(String constraint) {
    session.execute("CREATE TABLE item (code int " + constraint + " INITIALLY DEFERRED)");
    List<Transaction> transactions = new ArrayList<>();
    session.setTransactionDecorator(transaction -> {
      transactions.add(transaction);
      return transaction;
    });
    String undoneInsert = "INSERT INTO item SELECT generate_series(1, 1000); ROLLBACK TO empty";
    session.execute("BEGIN; SAVEPOINT empty;" + undoneInsert);
    double firstFraction = transactions.getLast().getUsedSizeFraction();
    session.execute(undoneInsert);

    assertThat(transactions.getLast().getUsedSizeFraction()).isGreaterThan(1.9 * firstFraction);
    assertThat(session.getSqlState("COMMIT")).isEqualTo("00000");
  }
}
