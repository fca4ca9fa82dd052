package dev.quorate.server.session;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;

/**
 * Sends the short replies of one event loop's sessions together, once it has handled its ready
 * sockets. The code of TLS and TCP then runs from the processor's cache, and evicts that of the
 * statements less often. It is confined to its loop. See journal/statement-path.md.
 */
final class FlushBatch {
  /** Bounds a reply's delay when thousands of sockets are ready. */
  static final int MAX_SIZE = 16;

  private final Executor eventLoop;
  private final Queue<Runnable> flushes = new ArrayDeque<>(MAX_SIZE);
  private final Runnable task = this::runTask;
  private boolean isTaskQueued;

  FlushBatch(Executor eventLoop) {
    this.eventLoop = eventLoop;
  }

  void addFlush(Runnable flush) {
    flushes.add(flush);
    if (flushes.size() == MAX_SIZE) {
      runFlushes();
    } else if (!isTaskQueued) {
      isTaskQueued = true;
      eventLoop.execute(task);
    }
  }

  private void runTask() {
    isTaskQueued = false;
    runFlushes();
  }

  private void runFlushes() {
    for (Runnable flush; (flush = flushes.poll()) != null; ) {
      flush.run();
    }
  }
}
