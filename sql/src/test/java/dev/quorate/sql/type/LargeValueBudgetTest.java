package dev.quorate.sql.type;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class LargeValueBudgetTest {
  private static final int MEBIBYTE = 1 << 20;

  private final LargeValueBudget budget = new LargeValueBudget(16 * MEBIBYTE);

  /** Returns the error that another thread's statement gets for a value, or null. */
  private SqlState reserveOnOtherThread(long sizeBytes) {
    return CompletableFuture.supplyAsync(
            () -> {
              try (var _ = budget.openScope()) {
                budget.reserve(sizeBytes);
                return null;
              } catch (SqlException refusal) {
                return refusal.getState();
              }
            },
            Thread.ofPlatform()::start)
        .join();
  }

  @Test
  void statementHoldsItsLargestValueUntilItEnds() {
    try (var _ = budget.openScope()) {
      budget.reserve(2 * MEBIBYTE);
      budget.reserve(3 * MEBIBYTE);
      budget.reserve(MEBIBYTE);

      assertThat(reserveOnOtherThread(MEBIBYTE)).isNull();
      assertThat(reserveOnOtherThread(2 * MEBIBYTE)).isEqualTo(SqlState.OUT_OF_MEMORY);
    }
    assertThat(reserveOnOtherThread(100 * MEBIBYTE)).isNull();
  }

  @Test
  void smallValuesAreNeverRefused() {
    try (var _ = budget.openScope()) {
      budget.reserve(100 * MEBIBYTE);

      assertThat(reserveOnOtherThread(100_000)).isNull();
    }
  }

  @Test
  void optionalBuffersLeaveHalfOfTheBudget() {
    try (var _ = budget.openScope()) {
      assertThat(budget.tryReserveBuffer(3 * MEBIBYTE)).isFalse();
      assertThat(budget.tryReserveBuffer(2 * MEBIBYTE)).isTrue();
    }
  }
}
