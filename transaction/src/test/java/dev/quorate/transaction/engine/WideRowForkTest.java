package dev.quorate.transaction.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.transaction.ColumnMasks;
import dev.quorate.transaction.Isolation;
import dev.quorate.transaction.MemoryBudget;
import dev.quorate.transaction.Transaction;
import org.junit.jupiter.api.Test;

class WideRowForkTest extends TransactionFixture {
  private static final int ROW_BYTES = 8 << 20;

  @Test
  void threadsOfOneStatementFitTheirWidestRowsInHalfOfTheBudget() {
    assertThat(getMaxThreadCount()).isGreaterThan(1_000);
    Transaction writer = begin();
    run(writer, () -> writer.put(encodeKey(1), new byte[ROW_BYTES], ColumnMasks.ALL));
    writer.commit().join();
    assertThat(4L * ROW_BYTES * getMaxThreadCount())
        .isBetween(1L, MemoryBudget.PROCESS.getCapacityBytes() / 2);
  }

  private int getMaxThreadCount() {
    Transaction reader = database.beginReadOnly(Isolation.SERIALIZABLE);
    int threadCount = reader.runStatement(() -> reader.fork().getMaxThreadCount());
    reader.rollback().join();
    return threadCount;
  }
}
