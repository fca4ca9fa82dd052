package dev.quorate.server.replica;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;

/** Times a sync on a thread of its own, which a hung disk can block. One thread calls it. */
final class DiskProbe {
  private final BatchWorker.Task syncTask;
  private CompletableFuture<Void> syncEnd = CompletableFuture.completedFuture(null);
  private long waitMillis;

  DiskProbe(BatchWorker.Task syncTask) {
    this.syncTask = syncTask;
  }

  /**
   * Returns for how long the running sync has waited, or 0. If none runs, it starts one when {@code
   * isDiskSuspected}.
   */
  long sampleWaitMillis(long intervalMillis, boolean isDiskSuspected) {
    waitMillis = syncEnd.isDone() ? 0 : waitMillis + intervalMillis;
    if (syncEnd.isDone() && isDiskSuspected) {
      syncEnd =
          CompletableFuture.runAsync(
              this::runSync, task -> Thread.ofPlatform().name("disk-probe").daemon().start(task));
    }
    return waitMillis;
  }

  private void runSync() {
    try {
      syncTask.run();
    } catch (IOException _) {
      // The disk has answered. Its users report their own errors.
    }
  }
}
