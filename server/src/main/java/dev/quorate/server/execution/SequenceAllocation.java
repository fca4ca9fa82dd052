package dev.quorate.server.execution;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.quorate.transaction.engine.Coordinator;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Answers {@link Request.AllocateSequenceValues}, which belongs to no transaction. */
final class SequenceAllocation {
  private static final CompletableFuture<Reply> COMPLETED = completedFuture(Reply.COMPLETE);

  private SequenceAllocation() {}

  /** The result may fail, and may complete on any thread. */
  static CompletableFuture<Reply> allocateValues(
      Coordinator coordinator,
      Request.AllocateSequenceValues draw,
      WorkerPool workers,
      Executor eventLoop) {
    if (coordinator.getTerm() < draw.term()) {
      return completedFuture(Reply.createLost());
    }
    long sequenceId = draw.demand().sequenceId();
    return COMPLETED
        .thenCompose(done ->
            coordinator.isSequenceCached(sequenceId)
                ? COMPLETED
                : workers.supply(
                    () -> {
                      coordinator.cacheSequence(sequenceId);
                      return done;
                    },
                    eventLoop))
        // The draw then reads the disk itself, and reports any error.
        .exceptionally(_ -> Reply.COMPLETE)
        .thenCompose(_ -> coordinator.allocateSequenceValues(draw.demand(), draw.schemaVersion()))
        .thenApply(values -> Reply.createComplete(new Reply.DrawnValues(values)));
  }
}
