package dev.quorate.transaction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class MemoryBudgetTest {
  private static final long CAPACITY_BYTES = 3_200;
  private static final long SMALL_BYTES = 100;

  private boolean isHeapCritical;
  private final MemoryBudget budget = new MemoryBudget(CAPACITY_BYTES, () -> isHeapCritical);
  private final List<String> shedNames = new ArrayList<>();

  private MemoryReservation reserve(String name, MemoryUse use, long sizeBytes) {
    MemoryReservation reservation =
        budget.createReservation(
            use,
            new MemoryConsumer() {
              @Override
              public void shed(TransactionException reason) {
                assertThat(reason.getReason().getSqlState()).isEqualTo("53200");
                shedNames.add(name);
              }

              @Override
              public long getIdleNanos() {
                return name.startsWith("stalled") ? Long.MAX_VALUE : 0;
              }
            });
    reservation.resize(sizeBytes);
    return reservation;
  }

  private void assertRefused(MemoryUse use, long sizeBytes) {
    assertThatThrownBy(() -> reserve("refused", use, sizeBytes))
        .extracting("reason")
        .isEqualTo(TransactionException.Reason.OUT_OF_MEMORY);
  }

  @Test
  void requestShedsTheLargestConsumerOfAnyUseOnce() {
    reserve("report", MemoryUse.STATEMENTS, 1_000);
    MemoryReservation update = reserve("update", MemoryUse.TRANSACTIONS, 2_100);
    reserve("first", MemoryUse.STATEMENTS, 300);
    reserve("second", MemoryUse.STATEMENTS, 300);
    assertThat(shedNames).containsExactly("update");

    // The reserve is full until the shed consumer has freed its memory.
    assertRefused(MemoryUse.STATEMENTS, 300);
    update.close();
    reserve("third", MemoryUse.STATEMENTS, 1_600);
    assertThat(budget.getUsedBytes(MemoryUse.STATEMENTS)).isEqualTo(CAPACITY_BYTES);
    assertThat(budget.getShedCount()).isEqualTo(1);
  }

  @Test
  void smallRequestsAreGrantedWhileShedConsumersFillTheReserve() {
    reserve("update", MemoryUse.TRANSACTIONS, CAPACITY_BYTES);
    reserve("report", MemoryUse.STATEMENTS, CAPACITY_BYTES / 5);
    assertThat(reserve("batch", MemoryUse.TRANSACTIONS, SMALL_BYTES).getSizeBytes()).isPositive();
    assertThat(reserve("portal", MemoryUse.SESSIONS, SMALL_BYTES).getSizeBytes()).isPositive();
    assertRefused(MemoryUse.STATEMENTS, SMALL_BYTES + 1);
  }

  @Test
  void largestConsumerIsRefusedAndKeepsItsSize() {
    reserve("stalled", MemoryUse.STATEMENTS, 1_000);
    MemoryReservation growing = reserve("growing", MemoryUse.STATEMENTS, 2_000);
    assertThatThrownBy(() -> growing.resize(2_300)).hasMessageStartingWith("out of memory");
    assertThat(growing.getSizeBytes()).isEqualTo(2_000);
    assertThat(shedNames).isEmpty();
  }

  @Test
  void smallTransactionsUseTheReserveAndSmallRequestsShedStalledConsumers() {
    for (int count = 0; count < 63; count++) {
      reserve("running", MemoryUse.STATEMENTS, 50);
    }
    reserve("stalled", MemoryUse.STATEMENTS, 50);
    reserve("reader", MemoryUse.STATEMENTS, 50);
    assertThat(shedNames).containsExactly("stalled");

    assertRefused(MemoryUse.STATEMENTS, SMALL_BYTES);
    assertRefused(MemoryUse.TRANSACTIONS, SMALL_BYTES + 1);
    reserve("batch", MemoryUse.TRANSACTIONS, SMALL_BYTES);
    assertThat(shedNames).hasSize(1);
  }

  @Test
  void useWithAShareLeavesTheRestToOthers() {
    MemoryReservation sort = budget.createReservation(MemoryUse.SPILLABLE, null);
    assertThat(sort.tryResize(CAPACITY_BYTES / 4 + 1)).isFalse();
    assertThat(sort.tryResize(CAPACITY_BYTES / 4)).isTrue();
    budget.createReservation(MemoryUse.SESSIONS, null).resize(CAPACITY_BYTES / 4);
    reserve("update", MemoryUse.TRANSACTIONS, 1_000);

    assertRefused(MemoryUse.SESSIONS, 1);
    assertThat(shedNames).isEmpty();
  }

  @Test
  void forcedSizesBeyondTheShareShedOnlyStalledConnections() {
    reserve("reading", MemoryUse.NETWORK, 0).forceResize(500);
    reserve("stalled 1", MemoryUse.NETWORK, 0).forceResize(400);
    reserve("stalled 2", MemoryUse.NETWORK, 0).forceResize(200);
    budget.relievePressure();
    budget.relievePressure();
    assertThat(shedNames).containsExactly("stalled 1");
  }

  @Test
  void criticalHeapShedsAndRefusesAllButSmallConsumers() {
    reserve("update", MemoryUse.TRANSACTIONS, 200);
    budget.relievePressure();
    assertThat(shedNames).isEmpty();

    isHeapCritical = true;
    reserve("batch", MemoryUse.TRANSACTIONS, SMALL_BYTES);
    assertRefused(MemoryUse.STATEMENTS, SMALL_BYTES + 1);
    budget.relievePressure();
    budget.relievePressure();
    assertThat(shedNames).containsExactly("update");
  }

  @Test
  void runningSmallTransactionIsNotShedForSmallerStatements() {
    reserve("batch", MemoryUse.TRANSACTIONS, 100);
    for (long usedBytes = 100; usedBytes < CAPACITY_BYTES; usedBytes += 50) {
      reserve("query", MemoryUse.STATEMENTS, 50);
    }

    assertRefused(MemoryUse.STATEMENTS, 50);
    assertThat(shedNames).isEmpty();
  }

  @Test
  void largeValueIsRefusedIfGarbageFillsTheHeapWhileOthersHoldMuch() {
    MemoryBudget watched = new MemoryBudget(CAPACITY_BYTES, () -> false, bytes -> bytes <= 500);
    MemoryReservation first = watched.createReservation(MemoryUse.STATEMENTS, null);
    MemoryReservation second = watched.createReservation(MemoryUse.STATEMENTS, null);
    first.resize(1_000);
    first.close();

    watched.createReservation(MemoryUse.TRANSACTIONS, null).resize(CAPACITY_BYTES / 4);
    first.resize(300);
    assertThatThrownBy(() -> second.resize(300))
        .extracting("reason")
        .isEqualTo(TransactionException.Reason.OUT_OF_MEMORY);
  }
}
