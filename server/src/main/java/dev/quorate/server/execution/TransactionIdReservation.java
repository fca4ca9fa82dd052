package dev.quorate.server.execution;

import dev.quorate.transaction.engine.Coordinator;
import java.util.concurrent.TimeUnit;

/** The ID that a session's next transaction will have if it begins soon. */
final class TransactionIdReservation {
  /** An unused ID must not outlast the retention of its outcome. */
  private static final long MAX_AGE_NANOS = TimeUnit.MINUTES.toNanos(1);

  private long id;
  private long reservationNanos;

  /** Returns the reserved ID, or 0. */
  long getId() {
    return id;
  }

  long reserveId(Coordinator coordinator) {
    if (id == 0) {
      id = coordinator.reserveTransactionIds(1);
      reservationNanos = System.nanoTime();
    }
    return id;
  }

  /** Returns the reserved ID, or a new one if there is none or it has expired. */
  long takeId(Coordinator coordinator) {
    long takenId = id;
    id = 0;
    return takenId != 0 && System.nanoTime() - reservationNanos < MAX_AGE_NANOS
        ? takenId
        : coordinator.reserveTransactionIds(1);
  }
}
