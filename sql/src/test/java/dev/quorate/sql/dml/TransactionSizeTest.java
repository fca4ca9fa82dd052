package dev.quorate.sql.dml;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.DatabaseTest;
import dev.quorate.sql.TestDatabase;
import dev.quorate.sql.catalog.ClusterVersion;
import dev.quorate.transaction.TransactionException;
import dev.quorate.transaction.control.MemoryLimits;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** How many bytes of wide rows a transaction can insert for each GiB of {@code --memory}. */
class TransactionSizeTest extends DatabaseTest {
  private static final int SCALE_DIVISOR = 32;
  private static final long HEAP_BYTES_PER_GIB = 512 << 20;
  private static final int ROW_BYTES = 10_000;

  @Override
  protected TestDatabase createDatabase(Path directory) {
    return new TestDatabase(
        directory, ClusterVersion.NEWEST, MemoryLimits.forHeap(HEAP_BYTES_PER_GIB / SCALE_DIVISOR));
  }

  @Test
  void documentedSizeCommits() {
    assertInsertCommits(115_000_000);
  }

  @Test
  @ExpectedToFail(
      value = "a row counts twice against 90% of the budget",
      withExceptions = TransactionException.class)
  void sizeThatAnEarlierReleaseDocumentedCommits() {
    assertInsertCommits(140_000_000);
  }

  private void assertInsertCommits(int bytesPerGib) {
    int rowCount = bytesPerGib / SCALE_DIVISOR / ROW_BYTES;
    session.execute("CREATE TABLE document (id int PRIMARY KEY, body text)");
    session.execute(
        "INSERT INTO document SELECT id, repeat('x', %d) FROM generate_series(1, %d) id"
            .formatted(ROW_BYTES, rowCount));

    assertThat(session.query("SELECT id FROM document")).hasSize(rowCount);
  }
}
