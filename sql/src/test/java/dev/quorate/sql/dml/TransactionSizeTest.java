package dev.quorate.sql.dml;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.sql.DatabaseTest;
import dev.quorate.sql.TestDatabase;
import dev.quorate.sql.catalog.ClusterVersion;
import dev.quorate.transaction.MemoryBudget;
import dev.quorate.transaction.control.MemoryLimits;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The documented sizes of a transaction for each GiB of {@code --memory}, at a smaller scale. */
class TransactionSizeTest extends DatabaseTest {
  private static final int SCALE_DIVISOR = 32;
  private static final long HEAP_BYTES = (512 << 20) / SCALE_DIVISOR;
  private static final int ROW_BYTES = 10_000;

  @Override
  protected TestDatabase createDatabase(Path directory) {
    MemoryLimits limits = MemoryLimits.forHeap(HEAP_BYTES);
    return new TestDatabase(
        directory,
        ClusterVersion.NEWEST,
        new MemoryLimits(
            limits.transactionBytes(),
            new MemoryBudget(HEAP_BYTES / 2, () -> false),
            limits.historyBytes(),
            limits.historyAge()));
  }

  @BeforeEach
  void createTable() {
    session.execute("CREATE TABLE document (id int PRIMARY KEY, body text)");
  }

  @Test
  void deferredForeignKeyBarelyReducesTheRowsThatFit() {
    session.execute("INSERT INTO document VALUES (1)");

    assertThat(countChildrenThatFit("INITIALLY DEFERRED"))
        .isGreaterThan(countChildrenThatFit("NOT DEFERRABLE") * 97 / 100);
  }

  private int countChildrenThatFit(String timing) {
    session.execute(
        "CREATE TABLE page (document_id int REFERENCES document " + timing + "); BEGIN");
    int rowCount = 0;
    String sqlState;
    do {
      sqlState = session.getSqlState("INSERT INTO page SELECT 1 FROM generate_series(1, 100)");
      rowCount += 100;
    } while (sqlState.equals("00000"));
    assertThat(sqlState).isIn("53200", "54000");
    session.execute("ROLLBACK; DROP TABLE page");
    return rowCount;
  }

  @Test
  void sizeThatAnEarlierReleaseDocumentedCommits() {
    int rowCount = insertWideRows(140_000_000);

    assertThat(session.query("SELECT id FROM document")).hasSize(rowCount);
  }

  @Test
  void documentedUpdateCommits() {
    int rowCount = insertWideRows(95_000_000);
    session.execute("UPDATE document SET body = repeat('y', %d)".formatted(ROW_BYTES));

    assertThat(session.query("SELECT id FROM document WHERE body LIKE 'y%'")).hasSize(rowCount);
  }

  @Test
  void documentedNarrowRowsCommit() {
    int rowCount = 900_000 / SCALE_DIVISOR;
    session.execute(
        "INSERT INTO document SELECT id, 'narrow' FROM generate_series(1, %d) id"
            .formatted(rowCount));

    assertThat(session.query("SELECT id FROM document")).hasSize(rowCount);
  }

  @Test
  void largerTransactionIsRefused() {
    assertThatThrownBy(() -> insertWideRows(150_000_000)).hasMessageContaining("exceed the limit");
  }

  /** Returns the number of rows. */
  private int insertWideRows(int bytesPerGib) {
    int rowCount = bytesPerGib / SCALE_DIVISOR / ROW_BYTES;
    session.execute(
        "INSERT INTO document SELECT id, repeat('x', %d) FROM generate_series(1, %d) id"
            .formatted(ROW_BYTES, rowCount));
    return rowCount;
  }
}
