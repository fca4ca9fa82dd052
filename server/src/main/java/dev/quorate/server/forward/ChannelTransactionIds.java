package dev.quorate.server.forward;

import dev.quorate.transaction.engine.Coordinator;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Queue;

/**
 * The IDs that the peer of one forwarding channel may report with 08007 if the channel is lost. The
 * coordinator may have logged nothing for them, and the peer may never return to settle them.
 */
final class ChannelTransactionIds {
  /** A peer that is alive settles its commits sooner, and reports 08007 only seconds later. */
  private static final long SETTLEMENT_DELAY_MILLIS = 1_000;

  /** Thousands of sessions can end with one channel, and must not hold up its event loop. */
  private static final int BATCH_SIZE = 32;

  private static final long BATCH_DELAY_MILLIS = 5;

  private final Coordinator coordinator;
  private final Routes routes;

  /** While the channel is open, those of the peer's {@link TransactionIdPool}, ascending. */
  private final Queue<Long> ids = new ArrayDeque<>();

  ChannelTransactionIds(Coordinator coordinator, Routes routes) {
    this.coordinator = coordinator;
    this.routes = routes;
  }

  /** Returns the first of {@code count} consecutive IDs for the peer's pool. */
  long reserveIds(int count) {
    long firstId = coordinator.reserveTransactionIds(count);
    for (int index = 0; index < count; index++) {
      ids.add(firstId + index);
    }
    return firstId;
  }

  /** Passes {@code id} to its session. The pool has used or discarded every earlier one. */
  void markUsed(long id) {
    while (!ids.isEmpty() && ids.element() <= id) {
      ids.remove();
    }
  }

  /** Fences the pool's IDs and {@code sessionIds}, and aborts those that have no commit record. */
  void settleAll(Collection<Long> sessionIds) {
    ids.addAll(sessionIds);
    scheduleBatch(SETTLEMENT_DELAY_MILLIS);
  }

  private void scheduleBatch(long delayMillis) {
    if (!ids.isEmpty()) {
      var _ = routes.awaitDelay(delayMillis).thenRun(this::settleBatch);
    }
  }

  private void settleBatch() {
    for (int count = 0; count < BATCH_SIZE && !ids.isEmpty(); count++) {
      if (coordinator.resolveOutcome(ids.remove()).isCompletedExceptionally()) {
        // The term has ended, and the next one's opening event decides all of its IDs.
        return;
      }
    }
    scheduleBatch(BATCH_DELAY_MILLIS);
  }
}
