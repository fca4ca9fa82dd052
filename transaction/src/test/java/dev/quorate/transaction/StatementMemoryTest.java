package dev.quorate.transaction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class StatementMemoryTest {
  private static final int MEBIBYTE = 1 << 20;
  private static final MemoryBudget BUDGET = MemoryBudget.PROCESS;

  @Test
  void statementHoldsFourTimesItsLargestValueUntilItEnds() {
    try (var _ = StatementMemory.open(_ -> {})) {
      StatementMemory.reserveValue(2 * MEBIBYTE);
      StatementMemory.reserveValue(3 * MEBIBYTE);
      StatementMemory.reserveValue(MEBIBYTE);
      assertThat(BUDGET.getUsedBytes(MemoryUse.STATEMENTS))
          .isBetween(12L * MEBIBYTE, 13L * MEBIBYTE);
    }
    assertThat(BUDGET.getUsedBytes(MemoryUse.STATEMENTS)).isZero();
  }

  @Test
  void onlyLargeValuesAreRefused() {
    try (MemoryReservation others = BUDGET.createReservation(MemoryUse.STATEMENTS, null);
        var _ = StatementMemory.open(_ -> {})) {
      others.resize(BUDGET.getCapacityBytes());
      StatementMemory.reserveValue(100_000);
      assertThatThrownBy(() -> StatementMemory.reserveValue(200_000))
          .hasMessageStartingWith("out of memory");
    }
  }

  @Test
  void optionalBuffersLeaveMostOfTheBudget() {
    try (var _ = StatementMemory.open(_ -> {})) {
      assertThat(StatementMemory.tryReserveBuffer(BUDGET.getCapacityBytes() / 16 + 1)).isTrue();
      assertThat(StatementMemory.tryReserveBuffer(BUDGET.getCapacityBytes() / 8)).isFalse();
    }
  }
}
