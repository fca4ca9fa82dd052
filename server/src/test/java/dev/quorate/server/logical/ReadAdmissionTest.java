package dev.quorate.server.logical;

import static dev.quorate.server.session.TestCluster.startInBackground;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.transaction.MemoryBudget;
import dev.quorate.transaction.MemoryReservation;
import dev.quorate.transaction.MemoryUse;
import dev.quorate.transaction.StatementMemory;
import dev.quorate.transaction.TransactionException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Tag("own-jvm")
@Timeout(60)
class ReadAdmissionTest {
  private static final MemoryBudget BUDGET = MemoryBudget.PROCESS;
  private static final long WIDE_BYTES = BUDGET.getCapacityBytes() / 12;

  private static long getUsedBytes() {
    return BUDGET.getUsedBytes(MemoryUse.STATEMENTS);
  }

  @Test
  void secondStreamWaitsUntilTheFirstHasSentItsWideRow() throws Exception {
    CountDownLatch waiting = new CountDownLatch(1);
    AtomicLong bytesAtDrain = new AtomicLong();
    try (var _ = StatementMemory.open(_ -> {});
        ReadAdmission first =
            ReadAdmission.forStream(() -> bytesAtDrain.set(getUsedBytes()), () -> {})) {
      first.reserveRead(WIDE_BYTES);
      long reservedBytes = getUsedBytes();
      assertThat(reservedBytes).isGreaterThanOrEqualTo(8 * WIDE_BYTES);
      FutureTask<Long> secondBytes =
          startInBackground(() -> {
            try (var _ = StatementMemory.open(_ -> {});
                ReadAdmission second = ReadAdmission.forStream(() -> {}, waiting::countDown)) {
              second.reserveRead(WIDE_BYTES);
              return getUsedBytes();
            }
          });
      waiting.await();
      first.releaseEvents();

      assertThat(bytesAtDrain).hasValue(reservedBytes);
      assertThat(secondBytes.get()).isEqualTo(reservedBytes);
    }
    assertThat(getUsedBytes()).isZero();
  }

  @Test
  void largeReadOfNarrowEventsKeepsOnlyTheirSize() {
    try (var _ = StatementMemory.open(_ -> {});
        ReadAdmission admission = ReadAdmission.forStream(() -> {}, () -> {})) {
      admission.reserveRead(WIDE_BYTES);
      admission.shrinkToEvents(WIDE_BYTES, 1000);
      assertThat(getUsedBytes()).isEqualTo(WIDE_BYTES + 7000);
    }
  }

  @Test
  void fullBudgetRefusesOnlyALargeRead() {
    try (MemoryReservation others = BUDGET.createReservation(MemoryUse.STATEMENTS, null);
        var _ = StatementMemory.open(_ -> {});
        ReadAdmission admission = ReadAdmission.forStream(() -> {}, () -> {})) {
      others.forceResize(BUDGET.getCapacityBytes());
      admission.reserveRead(256 << 10);
      assertThatThrownBy(() -> admission.reserveRead(WIDE_BYTES))
          .isInstanceOf(TransactionException.class)
          .hasMessageContaining("cannot reserve");
    }
  }
}
