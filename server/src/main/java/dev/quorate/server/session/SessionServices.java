package dev.quorate.server.session;

import dev.quorate.server.diagnostics.Diagnostics;
import dev.quorate.server.execution.ExecutionServices;
import dev.quorate.server.logical.LogicalReplication;
import dev.quorate.sql.error.SqlException;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.channel.EventLoop;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What the sessions of one node share.
 *
 * @param temporaryDirectory where cursors buffer their rows
 */
record SessionServices(
    ExecutionServices execution,
    SessionRegistry registry,
    Path temporaryDirectory,
    SessionMemory memory,
    KeepAlivePacer keepAlives,
    ConcurrentMap<EventLoop, FlushBatch> flushBatchesByLoop,
    DeferredLockPacer deferredLocks,
    NotificationDispatcher notifications,
    @Nullable LogicalReplication logicalReplication,
    Diagnostics diagnostics,
    MeterRegistry meters) {
  /** Runs {@code task} on a worker if one is free; the result completes on {@code eventLoop}. */
  <T> CompletableFuture<T> runFetchTask(Supplier<T> task, Executor eventLoop) {
    try {
      return execution.workers().supply(task, eventLoop);
    } catch (SqlException _) {
      // The limit on long statements must not fail a fetch.
      return Steps.DONE.thenApply(_ -> task.get());
    }
  }
}
