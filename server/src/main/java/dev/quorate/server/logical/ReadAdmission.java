package dev.quorate.server.logical;

import dev.quorate.transaction.MemoryBudget;
import dev.quorate.transaction.StatementMemory;
import dev.quorate.transaction.TransactionException;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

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
  static final Duration QUEUE_TIMEOUT = Duration.ofSeconds(10);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
  private static final int PERMIT_BYTES = 1 << 20;
  private static final int MAX_PERMIT_COUNT =
      Math.toIntExact(MemoryBudget.PROCESS.getCapacityBytes() / 2 / PERMIT_BYTES);
  private static final Semaphore PERMITS = new Semaphore(MAX_PERMIT_COUNT, /* fair= */ true);

  private final Runnable drainOutput;
  private final LongSupplier countUnsentBytes;
  private final Runnable checkRunning;
  private final Duration queueTimeout;
  private final boolean isStream;
  private int permitCount;

  private ReadAdmission(
      boolean isStream,
      Runnable drainOutput,
      LongSupplier countUnsentBytes,
      Runnable checkRunning,
      Duration queueTimeout) {
    this.isStream = isStream;
    this.drainOutput = drainOutput;
    this.countUnsentBytes = countUnsentBytes;
    this.checkRunning = checkRunning;
    this.queueTimeout = queueTimeout;
  }

  /** {@code drainOutput} waits until all messages have been sent. */
  static ReadAdmission forStream(
      Runnable drainOutput,
      LongSupplier countUnsentBytes,
      Runnable checkRunning,
      Duration queueTimeout) {
    return new ReadAdmission(true, drainOutput, countUnsentBytes, checkRunning, queueTimeout);
  }

  /** A statement never waits for memory, and keeps its reservation until it ends. */
  static ReadAdmission forStatement() {
    return new ReadAdmission(false, () -> {}, () -> 0, () -> {}, Duration.ZERO);
  }

  /** Releases the memory of the earlier reads, whose events must be garbage. */
  void releaseEvents() {
    if (isStream) {
      if (permitCount > 0 || StatementMemory.hasReservation()) {
        StatementMemory.shrinkReservation(countUnsentBytes.getAsLong());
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
      // A consumer that has already stalled takes no memory.
      drainOutput.run();
      waitForMemory(COPY_COUNT * sizeBytes);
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

  /**
   * Waits for permits and for room in the budget, which stalled streams can hold without permits.
   * Returns without a reservation after {@link #queueTimeout}.
   */
  private void waitForMemory(long sizeBytes) {
    int count = countPermits(sizeBytes);
    long startNanos = System.nanoTime();
    try {
      while (System.nanoTime() - startNanos < queueTimeout.toNanos()) {
        if (PERMITS.tryAcquire(count, POLL_INTERVAL.toNanos(), TimeUnit.NANOSECONDS)) {
          permitCount = count;
          try {
            StatementMemory.reserveStructure(sizeBytes);
            return;
          } catch (TransactionException _) {
            leaveQueue();
            Thread.sleep(POLL_INTERVAL);
          }
        }
        checkRunning.run();
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new CancellationException();
    }
  }

  /** Lets the next stream proceed. The reservation remains, and the budget can shed it. */
  void leaveQueue() {
    if (permitCount > 0) {
      PERMITS.release(permitCount);
      permitCount = 0;
    }
  }

  @Override
  public void close() {
    if (isStream) {
      var _ = StatementMemory.takeReservedBytes();
    }
    leaveQueue();
  }
}
