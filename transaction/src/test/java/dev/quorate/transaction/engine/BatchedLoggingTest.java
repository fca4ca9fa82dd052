package dev.quorate.transaction.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.transaction.CoordinatedTransaction;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class BatchedLoggingTest extends TransactionFixture {
  private static final int ROW_COUNT = 3_000;

  @Test
  void statementsShareEventsAcrossARolledBackSavepoint() {
    AtomicInteger eventCount = new AtomicInteger();
    database.setEventListener(_ -> eventCount.incrementAndGet());
    CoordinatedTransaction transaction = (CoordinatedTransaction) begin();
    transaction.batchLogEvents();
    Map<Integer, Long> expected = new HashMap<>();
    for (int id = 0; id < ROW_COUNT; id++) {
      put(transaction, id, id);
      expected.put(id, (long) id);
    }
    int savepoint = transaction.createSavepoint();
    for (int id = 0; id < ROW_COUNT; id++) {
      put(transaction, id + ROW_COUNT / 2, -1);
    }
    transaction.rollbackToSavepoint(savepoint);
    transaction.commit().join();
    database.restartTerm();

    assertThat(readCommittedRows()).isEqualTo(expected);
    assertThat(eventCount.get()).isBetween(5, ROW_COUNT / 20);
  }
}
