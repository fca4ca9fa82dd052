package dev.quorate.server.logical;

import dev.quorate.transaction.MemoryBudget;
import dev.quorate.transaction.StatementMemory;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * Reserves the copies that decoding makes of a large read of the log, in the thread's {@link
 * StatementMemory}. All streams of a node reach a wide row at the same time, so they queue for it,
 * where the budget alone would refuse all but one.
 */
final class ReadAdmission implements AutoCloseable {
  /** A smaller read needs no reservation. */
  static final int MIN_LARGE_BYTES = 1 << 20;

  /** The event, its annotation, the row, and two each for hexadecimal text and its encoding. */
  private static final int COPY_COUNT = 8;

  /** After this, a stream leaves the queue, and the budget grants or refuses its request. */
  private static final Duration QUEUE_TIMEOUT = Duration.ofSeconds(10);

  private static final int PERMIT_BYTES = 1 << 20;
  private static final int MAX_PERMIT_COUNT =
      Math.toIntExact(MemoryBudget.PROCESS.getCapacityBytes() / 2 / PERMIT_BYTES);
  private static final Semaphore PERMITS = new Semaphore(MAX_PERMIT_COUNT, /* fair= */ true);

  private final Runnable drainOutput;
  private final Runnable checkRunning;
  private final boolean isStream;
  private int permitCount;

  private ReadAdmission(boolean isStream, Runnable drainOutput, Runnable checkRunning) {
    this.isStream = isStream;
    this.drainOutput = drainOutput;
    this.checkRunning = checkRunning;
  }

  /** {@code drainOutput} waits until all messages have been sent. */
  static ReadAdmission forStream(Runnable drainOutput, Runnable checkRunning) {
    return new ReadAdmission(true, drainOutput, checkRunning);
  }

  /** A statement never waits for memory, and keeps its reservation until it ends. */
  static ReadAdmission forStatement() {
    return new ReadAdmission(false, () -> {}, () -> {});
  }

  /** Releases the memory of the earlier reads, whose events must be garbage. */
  void releaseEvents() {
    if (isStream) {
      if (permitCount > 0 || StatementMemory.hasReservation()) {
        drainOutput.run();
      }
      close();
    }
  }

  /** Precedes a read of {@code sizeBytes}, which may be one row. It may wait, or throw 53200. */
  void reserveRead(long sizeBytes) {
    if (sizeBytes < MIN_LARGE_BYTES) {
      return;
    }
    // A stream that waited with memory could deadlock.
    if (isStream && permitCount == 0 && !StatementMemory.hasReservation()) {
      acquirePermits(countPermits(COPY_COUNT * sizeBytes));
    }
    StatementMemory.reserveStructure(COPY_COUNT * sizeBytes);
  }

  /** Returns the excess of {@link #reserveRead}, since only one event is decoded at a time. */
  void shrinkToEvents(long totalBytes, long widestBytes) {
    long sizeBytes = totalBytes + (COPY_COUNT - 1) * widestBytes;
    int excessCount = permitCount - countPermits(sizeBytes);
    if (excessCount > 0) {
      StatementMemory.shrinkReservation(sizeBytes);
      permitCount -= excessCount;
      PERMITS.release(excessCount);
    }
  }

  private static int countPermits(long sizeBytes) {
    return (int) Math.min(MAX_PERMIT_COUNT, Math.ceilDiv(sizeBytes, PERMIT_BYTES));
  }

  private void acquirePermits(int count) {
    long startNanos = System.nanoTime();
    try {
      while (System.nanoTime() - startNanos < QUEUE_TIMEOUT.toNanos()) {
        if (PERMITS.tryAcquire(count, 500, TimeUnit.MILLISECONDS)) {
          permitCount = count;
          return;
        }
        checkRunning.run();
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new CancellationException();
    }
  }

  @Override
  public void close() {
    if (isStream) {
      var _ = StatementMemory.takeReservedBytes();
    }
    if (permitCount > 0) {
      PERMITS.release(permitCount);
      permitCount = 0;
    }
  }
}
