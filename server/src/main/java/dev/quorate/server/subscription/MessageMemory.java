package dev.quorate.server.subscription;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.transaction.MemoryBudget;
import dev.quorate.transaction.MemoryReservation;
import dev.quorate.transaction.MemoryUse;

/** The reservation for the one large message that a connection holds. It is thread-safe. */
final class MessageMemory implements AutoCloseable {
  /** The received bytes, and a string of two bytes for each of them. */
  private static final int COPY_COUNT = 3;

  private final MemoryReservation reservation =
      MemoryBudget.PROCESS.createReservation(MemoryUse.STATEMENTS, null);
  private boolean isClosed;

  /** Replaces the reservation of the previous message, or throws 54000 or 53200. */
  void reserveMessage(int sizeBytes) {
    reserveCopies(sizeBytes, COPY_COUNT);
  }

  /** Is {@link #reserveMessage} for a row of COPY, whose statement reserves the other copies. */
  void reserveCopyRow(int sizeBytes) {
    reserveCopies(sizeBytes, 1);
  }

  private synchronized void reserveCopies(int sizeBytes, int copyCount) {
    long maxBytes = MemoryBudget.PROCESS.getCapacityBytes() / COPY_COUNT;
    if (sizeBytes > maxBytes) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a message of the publisher has %d bytes; this node's memory allows %d"
              .formatted(sizeBytes, maxBytes));
    }
    if (!isClosed) {
      reservation.resize((long) copyCount * sizeBytes);
    }
  }

  /** Keeps one copy. The statement that stores the row reserves its own. */
  synchronized void releaseCopies() {
    reservation.forceResize(reservation.getSizeBytes() / COPY_COUNT);
  }

  synchronized void releaseMessage() {
    reservation.close();
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    releaseMessage();
  }
}
