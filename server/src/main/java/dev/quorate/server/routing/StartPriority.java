package dev.quorate.server.routing;

import dev.quorate.server.execution.LockWaitDeadline;
import dev.quorate.server.execution.Reply;
import dev.quorate.server.execution.TransactionPacer.Work;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Chooses how a session's next block waits for its start, by where an overload has refused the last
 * transaction. A client's next one is usually its retry.
 */
final class StartPriority {
  /** After this, a retry wastes its work once more, and an unrelated block is delayed no longer. */
  static final long DEFERRAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final LongSupplier clock;
  private Work blockWork = Work.BLOCK;
  private long rowRefusalNanos;

  StartPriority(LongSupplier clock) {
    this.clock = clock;
  }

  Work chooseBlockWork() {
    if (blockWork == Work.DEFERRED_BLOCK && clock.getAsLong() - rowRefusalNanos >= DEFERRAL_NANOS) {
      blockWork = Work.BLOCK;
    }
    return blockWork;
  }

  void recordStart() {
    blockWork = Work.BLOCK;
  }

  void recordFailedStart() {
    blockWork = blockWork == Work.BLOCK ? Work.RETRIED_BLOCK : blockWork;
  }

  void recordReply(Reply reply) {
    if (LockWaitDeadline.isOverloadRefusal(reply.error())) {
      blockWork = Work.DEFERRED_BLOCK;
      rowRefusalNanos = clock.getAsLong();
    }
  }
}
