package dev.quorate.transaction.engine;

import static dev.quorate.transaction.TransactionException.Reason.SERIALIZATION_FAILURE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.transaction.TableLockMode;
import dev.quorate.transaction.Transaction;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.Test;

/** Runs and validates scans against enough commits that most are skipped in spans. */
class LongValidationTest extends TransactionFixture {
  private static final int SCAN_COUNT = 80;
  private static final int LARGE_COMMIT_ROW_COUNT = 100;
  private static final int RANGE_ROW_COUNT = 10;
  private static final int RANGE_STRIDE = 1_000;
  private static final int UNSCANNED_ID = 1_000_000;

  @Test
  void refusesPhantomInAnySmallCommit() {
    assertOnlyEvenScansFail(index -> commitValue(getRangeStart(index) + getOffset(index), 0));
  }

  @Test
  void refusesPhantomInAnyLargeCommit() {
    assertOnlyEvenScansFail(index -> {
      Transaction writer = begin();
      for (int row = 0; row < LARGE_COMMIT_ROW_COUNT; row++) {
        put(writer, getRangeStart(index) + getOffset(index) + row, 0);
      }
      writer.commit().join();
    });
  }

  @Test
  void refusesAlterationOfUsedTableInAnyCommit() {
    assertOnlyEvenScansFail(index -> {
      Transaction writer = begin();
      run(
          writer,
          () -> {
            writer.lockSchema();
            writer.markAltered(index % 2 == 0 ? getUsedTableId(index) : UNSCANNED_ID);
            writer.markSchemaChanged();
          });
      put(writer, UNSCANNED_ID, 0);
      writer.commit().join();
    });
  }

  @Test
  void scansTheRowsOfAnyUnappliedCommit() {
    database.setStalled(true);
    for (int index = 0; index < SCAN_COUNT; index++) {
      Transaction writer = begin();
      put(writer, getRangeStart(index), index);
      for (int row = 0; index % 3 == 0 && row < LARGE_COMMIT_ROW_COUNT; row++) {
        put(writer, getRangeStart(index) + RANGE_ROW_COUNT + row, 0);
      }
      var _ = writer.commit();
    }

    Transaction reader = begin();
    for (int index = 0; index < SCAN_COUNT; index++) {
      int start = getRangeStart(index);
      assertThat(scan(reader, start, start + RANGE_ROW_COUNT, false))
          .isEqualTo(Map.of(start, (long) index));
    }
    database.setStalled(false);
    reader.commit().join();
  }

  /** Opens a scan for each index, runs {@code commitWrite} for each, and commits the scans. */
  private void assertOnlyEvenScansFail(IntConsumer commitWrite) {
    List<Transaction> readers = new ArrayList<>();
    for (int index = 0; index < SCAN_COUNT; index++) {
      Transaction reader = begin();
      long tableId = getUsedTableId(index);
      run(reader, () -> reader.lockTable(tableId, TableLockMode.READ));
      scan(reader, getRangeStart(index), getRangeStart(index) + RANGE_ROW_COUNT, false);
      put(reader, UNSCANNED_ID + 1 + index, 0);
      readers.add(reader);
    }
    for (int index = 0; index < readers.size(); index++) {
      commitWrite.accept(index);
    }
    for (int index = 0; index < readers.size(); index++) {
      Transaction reader = readers.get(index);
      if (index % 2 == 0) {
        assertFails(SERIALIZATION_FAILURE, () -> reader.commit().join());
      } else {
        assertThat(reader.commit().join()).isNull();
      }
    }
  }

  private static int getRangeStart(int index) {
    return index * RANGE_STRIDE;
  }

  /** For an even index, the first or last row of its range; for an odd one, the row after it. */
  private static int getOffset(int index) {
    return index % 2 == 1 ? RANGE_ROW_COUNT : index % 4 == 0 ? 0 : RANGE_ROW_COUNT - 1;
  }

  private static long getUsedTableId(int index) {
    return TABLE_ID + 1 + index;
  }
}
