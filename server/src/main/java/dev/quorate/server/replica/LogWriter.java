package dev.quorate.server.replica;

import dev.quorate.replication.LogEvent;
import dev.quorate.replication.LogPosition;
import dev.quorate.storage.log.SegmentedLog;
import io.micrometer.core.instrument.Timer;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Performs the state machine's log operations in order, on its own thread. All appends that queue
 * up during one sync share the next write and sync.
 */
final class LogWriter implements Closeable {
  private sealed interface Operation {}

  private record Append(List<LogEvent> events) implements Operation {}

  private record Sync(long syncId) implements Operation {}

  /** An operation that the appends before it must precede on disk. */
  private record Change(BatchWorker.Task task) implements Operation {}

  private final SegmentedLog log;
  private final ProtocolThread protocolThread;
  private final Timer syncTimer;
  private final BatchWorker<List<Operation>> worker;

  /** The operations of the protocol thread's current cycle. */
  private List<Operation> cycleOperations = new ArrayList<>();

  private final List<LogEvent> unwrittenEvents = new ArrayList<>();
  private boolean needsSyncMark;

  LogWriter(SegmentedLog log, ProtocolThread protocolThread, Timer syncTimer) {
    this.log = log;
    this.protocolThread = protocolThread;
    this.syncTimer = syncTimer;
    worker = new BatchWorker<>("log-writer", this::performOperations, protocolThread::fail);
  }

  void appendEvents(List<LogEvent> events) {
    cycleOperations.add(new Append(events));
  }

  void requestSync(long syncId) {
    cycleOperations.add(new Sync(syncId));
  }

  void truncateAfter(long lsn) {
    cycleOperations.add(new Change(() -> log.truncateAfter(lsn)));
  }

  void resetTo(LogPosition previous) {
    log.markResetPending();
    cycleOperations.add(new Change(() -> log.resetTo(previous.lsn(), previous.term())));
  }

  /** Hands over the cycle's operations, with one wake-up. */
  void submitOperations() {
    if (!cycleOperations.isEmpty()) {
      worker.submit(cycleOperations);
      cycleOperations = new ArrayList<>();
    }
  }

  private void performOperations(List<List<Operation>> cycles) throws IOException {
    if (cycles.isEmpty()) {
      writeSyncMark();
    }
    Sync lastSync = null;
    for (List<Operation> operations : cycles) {
      for (Operation operation : operations) {
        switch (operation) {
          case Append append -> unwrittenEvents.addAll(append.events());
          case Sync sync -> lastSync = sync;
          case Change change -> {
            writeEvents();
            change.task().run();
          }
        }
      }
    }
    if (lastSync != null) {
      writeEvents();
      long syncId = lastSync.syncId();
      protocolThread.submitInput(replica -> replica.onLogSynced(syncId));
    }
  }

  private void writeEvents() throws IOException {
    if (!unwrittenEvents.isEmpty()) {
      long startNanos = System.nanoTime();
      log.appendEvents(unwrittenEvents);
      syncTimer.record(System.nanoTime() - startNanos, TimeUnit.NANOSECONDS);
      unwrittenEvents.clear();
      needsSyncMark = true;
    }
  }

  private void writeSyncMark() throws IOException {
    if (needsSyncMark) {
      log.writeSyncMark();
      needsSyncMark = false;
    }
  }

  /** Stops the thread. The log stays open. */
  @Override
  public void close() throws IOException {
    worker.requestStop();
    log.stopAllocating();
    if (worker.awaitTermination()) {
      writeSyncMark();
    }
  }
}
