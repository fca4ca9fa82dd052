package dev.quorate.sql.dml;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.DatabaseTest;
import dev.quorate.sql.TestSession;
import dev.quorate.transaction.Transaction;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A reply waits for the undurable commits whose values it depends on, or whose locks it took. */
class UndurableCommitTest extends DatabaseTest {
  @BeforeEach
  void createTables() {
    session.execute(
        """
        CREATE TABLE parent (id int PRIMARY KEY);
        INSERT INTO parent VALUES (0), (42);
        CREATE SEQUENCE counter;
        CREATE TABLE item (
          id int PRIMARY KEY, a int, b int, empty int, seen timestamptz,
          stock int NOT NULL CHECK (stock >= 0), low int, high int, CHECK (low <= high),
          code int UNIQUE, indexed int, parent_id int REFERENCES parent,
          x int, y int, total int GENERATED ALWAYS AS (x + y) STORED,
          p int, q int, product int GENERATED ALWAYS AS (p * q) STORED UNIQUE);
        CREATE INDEX ON item (indexed);
        CREATE TABLE child (code int REFERENCES item (code));
        INSERT INTO item (id, a, b, stock, low, high, code, indexed, x, y, p, q)
          VALUES (1, 0, 0, 10, 0, 10, 1, 0, 0, 0, 1, 1)\
        """);
    // Until the schema is applied, every reply waits.
    database.getStorage().waitUntilApplied();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          b = 42 | UPDATE item SET a = b WHERE id = 1 RETURNING a
          b = 42 | UPDATE item SET x = b WHERE id = 1 RETURNING total
          y = 42 | UPDATE item SET x = 1 WHERE id = 1 RETURNING total
          b = 42 | WITH u AS (UPDATE item SET a = b WHERE id = 1 RETURNING a) SELECT a FROM u
          b = 42 | UPDATE item SET a = 1 / b WHERE id = 1
          b = 42 | UPDATE item SET a = 1 / b
          b = 42 | UPDATE item SET a = (SELECT 1 / item.b) WHERE id = 1
          b = 42 | UPDATE item SET (a, x) = (SELECT 1 / item.b, 2) WHERE id = 1
          b = 42 | UPDATE item SET a = set_config('my.b', b::text, false)::int WHERE id = 1
          b = 42 | UPDATE item SET a = setval('counter', b + 1) WHERE id = 1
          b = -1 | UPDATE item SET a = b + 1 + 2147483647 WHERE id = 1
          b = 42 | UPDATE item SET code = b WHERE id = 1
          b = 42 | UPDATE item SET indexed = b WHERE id = 1
          b = 42 | UPDATE item SET parent_id = b WHERE id = 1
          b = 42 | UPDATE item SET id = 2 WHERE id = 1
          b = 42 | UPDATE item SET p = b WHERE id = 1
          q = 42 | UPDATE item SET p = 2 WHERE id = 1
          b = 42 | UPDATE item SET a = b WHERE id = 1; UPDATE item SET x = 1 / a WHERE id = 1
          b = 42 | UPDATE item SET a = b WHERE id = 1; SELECT a FROM item WHERE id = 1
          b = 42 | INSERT INTO item (id, stock) VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET a = 1 / item.b
          b = 42 | UPDATE item SET a = b WHERE id = 1; INSERT INTO item (id, stock) VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET x = 1 / item.a
          empty = 1 | UPDATE item SET stock = empty WHERE id = 1
          stock = 50 | UPDATE item SET stock = stock - 20 WHERE id = 1
          high = 50 | UPDATE item SET low = 20 WHERE id = 1
          high = 50 | MERGE INTO item USING (SELECT 1 AS k) s ON id = k WHEN MATCHED THEN UPDATE SET low = 20
          code = 2 | DELETE FROM item WHERE id = 1
          code = 2 | UPDATE item SET code = 3 WHERE id = 1
          code = 2 | INSERT INTO item (id, stock, code) VALUES (2, 0, 1)
          code = 2 | INSERT INTO child VALUES (2)
          """)
  void replyThatDependsOnPendingCommitWaits(String pendingAssignment, String sql) {
    for (String isolation : new String[] {"SERIALIZABLE", "READ COMMITTED"}) {
      session.execute(
          "UPDATE item SET b = 0, y = 0, q = 1, empty = NULL, stock = 10, high = 10, code = 1");
      database.getStorage().setStalled(true);
      commitWithoutWaiting(pendingAssignment);
      CompletableFuture<?> barrier = getBarrierAfter(isolation, sql);
      assertThat(barrier).as(isolation).isNotNull().isNotDone();
      database.getStorage().setStalled(false);
      assertThat(barrier).isCompleted();
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          a = a + 1 | UPDATE item SET a = a + 1 WHERE id = 1
          a = a + 1 | UPDATE item SET a = a + 1, seen = clock_timestamp() WHERE id = 1
          a = a + 1 | UPDATE item SET a = a + 1 WHERE id = 1 RETURNING id, b
          a = a + 1 | UPDATE item SET b = 1 WHERE id = 1; INSERT INTO item (id, stock) VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET a = item.a + 1
          a = a + 1 | UPDATE item SET indexed = 2 WHERE id = 1
          a = a + 1 | INSERT INTO item (id, stock) VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET a = item.a + 1
          x = x + 1 | UPDATE item SET x = x + 1 WHERE id = 1
          high = 50 | UPDATE item SET low = 5 WHERE id = 1
          stock = stock - 1 | UPDATE item SET stock = stock - 1 WHERE id = 1
          seen = now() | UPDATE item SET seen = greatest(seen, now()) WHERE id = 1
          """)
  void replyThatRevealsOnlyItsLockWaits(String pendingAssignment, String sql) {
    database.getStorage().setStalled(true);
    commitWithoutWaiting(pendingAssignment);
    commitWithoutWaiting(pendingAssignment);
    assertThat(getBarrierAfter("SERIALIZABLE", sql)).isNotNull().isNotDone();
  }

  @Test
  void onlyAWaitForALockHolderExpeditesTheLog() {
    database.getStorage().setStalled(true);
    commitWithoutWaiting("a = a + 1");
    int earlierCount = database.getStorage().getExpeditionCount();
    getBarrierAfter("READ COMMITTED", "SELECT a FROM item WHERE id = 1");
    assertThat(database.getStorage().getExpeditionCount()).isEqualTo(earlierCount);
    getBarrierAfter("READ COMMITTED", "UPDATE item SET a = a + 1 WHERE id = 1");
    assertThat(database.getStorage().getExpeditionCount()).isGreaterThan(earlierCount);
  }

  @Test
  void replyWaitsIfOnlyAnIntermediateVersionFails() {
    database.getStorage().setStalled(true);
    commitWithoutWaiting("stock = 0");
    commitWithoutWaiting("stock = 10");
    assertThat(getBarrierAfter("SERIALIZABLE", "UPDATE item SET stock = stock - 1 WHERE id = 1"))
        .isNotNull();
  }

  @Test
  void replyWaitsBehindTooManyPendingVersions() {
    database.getStorage().setStalled(true);
    for (int count = 0; count < 300; count++) {
      commitWithoutWaiting("a = a + 1");
    }
    assertThat(getBarrierAfter("SERIALIZABLE", "UPDATE item SET a = a + 1 WHERE id = 1"))
        .isNotNull();
  }

  @ParameterizedTest
  @CsvSource({
    "UPDATE item SET stock = stock - 5 WHERE id = 1, 23514",
    "UPDATE item SET a = stock WHERE id = 1; SELECT a FROM item WHERE id = 1, 00000"
  })
  void replyAfterALockWaitDependsOnTheHolder(String sql, String expectedState) {
    for (String isolation : new String[] {"SERIALIZABLE", "READ COMMITTED"}) {
      session.execute("UPDATE item SET stock = 10");
      Transaction writer = beginTransaction(session, isolation);
      session.execute("UPDATE item SET stock = 1 WHERE id = 1");
      Transaction reader = beginTransaction(other, isolation);
      CompletableFuture<String> sqlState = startBlocked(sql);
      database.getStorage().setStalled(true);
      assertThat(writer.commit()).isNotDone();
      assertThat(sqlState.join()).isEqualTo(expectedState);
      assertThat(reader.getReplyBarrier()).as(isolation).isNotNull().isNotDone();
      database.getStorage().setStalled(false);
      session.execute("ROLLBACK");
      other.execute("ROLLBACK");
    }
  }

  /** Appends the commit of an update of the item, and returns although it is not durable. */
  private void commitWithoutWaiting(String assignment) {
    Transaction writer = beginTransaction(other, "SERIALIZABLE");
    other.execute("UPDATE item SET " + assignment + " WHERE id = 1");
    assertThat(writer.commit()).isNotDone();
    other.execute("ROLLBACK");
  }

  private CompletableFuture<?> getBarrierAfter(String isolation, String sql) {
    Transaction reader = beginTransaction(session, isolation);
    session.execute(sql);
    CompletableFuture<?> barrier = reader.getReplyBarrier();
    // The session's ROLLBACK would wait for the stalled commit.
    var _ = reader.rollback();
    session.execute("ROLLBACK");
    return barrier;
  }

  private static Transaction beginTransaction(TestSession owner, String isolation) {
    AtomicReference<Transaction> transaction = new AtomicReference<>();
    owner.setTransactionDecorator(begun -> {
      transaction.set(begun);
      return begun;
    });
    owner.execute("BEGIN ISOLATION LEVEL " + isolation);
    return transaction.get();
  }
}
