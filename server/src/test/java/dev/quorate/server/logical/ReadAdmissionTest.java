package dev.quorate.server.logical;

import static dev.quorate.server.session.TestCluster.startInBackground;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.transaction.MemoryBudget;
import dev.quorate.transaction.MemoryReservation;
import dev.quorate.transaction.MemoryUse;
import dev.quorate.transaction.StatementMemory;
import dev.quorate.transaction.TransactionException;
import java.time.Duration;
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

  /** The stream's output needs all of its reservation, and its queue has no timeout. */
  private static ReadAdmission createStream(Runnable drainOutput, Runnable checkRunning) {
    return ReadAdmission.forStream(
        drainOutput, () -> Long.MAX_VALUE, checkRunning, Duration.ofDays(1));
  }

  private static FutureTask<Boolean> startRead(long sizeBytes, Runnable checkRunning) {
    return startInBackground(() -> {
      try (var _ = StatementMemory.open(_ -> {});
          ReadAdmission admission = createStream(() -> {}, checkRunning)) {
        admission.reserveRead(sizeBytes);
        return StatementMemory.hasReservation();
      }
    });
  }

  @Test
  void stalledStreamDelaysOnlyReadsThatDoNotFit() throws Exception {
    CountDownLatch waiting = new CountDownLatch(1);
    try (var _ = StatementMemory.open(_ -> {});
        ReadAdmission stalled = createStream(() -> {}, () -> {})) {
      stalled.reserveRead(WIDE_BYTES);
      stalled.leaveQueue();
      FutureTask<Boolean> wideRead = startRead(WIDE_BYTES, waiting::countDown);
      waiting.await();

      assertThat(startRead(ReadAdmission.MIN_LARGE_BYTES, () -> {}).get()).isTrue();
      assertThat(wideRead).isNotDone();
      stalled.releaseEvents();
      assertThat(wideRead.get()).isTrue();
    }
  }

  @Test
  void drainingStreamKeepsOnlyItsUnsentBytes() {
    AtomicLong bytesAtDrain = new AtomicLong();
    try (var _ = StatementMemory.open(_ -> {});
        ReadAdmission admission =
            ReadAdmission.forStream(
                () -> bytesAtDrain.set(getUsedBytes()),
                () -> WIDE_BYTES,
                () -> {},
                Duration.ofDays(1))) {
      admission.reserveRead(WIDE_BYTES);
      admission.releaseEvents();
      assertThat(bytesAtDrain).hasValue(WIDE_BYTES);
    }
  }

  @Test
  void secondStreamWaitsUntilTheFirstHasSentItsWideRow() throws Exception {
    CountDownLatch waiting = new CountDownLatch(1);
    AtomicLong bytesAtDrain = new AtomicLong();
    try (var _ = StatementMemory.open(_ -> {});
        ReadAdmission first = createStream(() -> bytesAtDrain.set(getUsedBytes()), () -> {})) {
      first.reserveRead(WIDE_BYTES);
      long reservedBytes = getUsedBytes();
      assertThat(reservedBytes).isGreaterThanOrEqualTo(8 * WIDE_BYTES);
      FutureTask<Long> secondBytes =
          startInBackground(() -> {
            try (var _ = StatementMemory.open(_ -> {});
                ReadAdmission second = createStream(() -> {}, waiting::countDown)) {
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
        ReadAdmission admission = createStream(() -> {}, () -> {})) {
      admission.reserveRead(WIDE_BYTES);
      admission.shrinkToEvents(WIDE_BYTES, 1000);
      assertThat(getUsedBytes()).isEqualTo(WIDE_BYTES + 7000);
    }
  }

  @Test
  void fullBudgetRefusesOnlyALargeRead() {
    try (MemoryReservation others = BUDGET.createReservation(MemoryUse.STATEMENTS, null);
        var _ = StatementMemory.open(_ -> {});
        ReadAdmission admission =
            ReadAdmission.forStream(() -> {}, () -> 0, () -> {}, Duration.ofMillis(1))) {
      others.forceResize(BUDGET.getCapacityBytes());
      admission.reserveRead(256 << 10);
      assertThatThrownBy(() -> admission.reserveRead(WIDE_BYTES))
          .isInstanceOf(TransactionException.class)
          .hasMessageContaining("cannot reserve");
    }
  }
}
