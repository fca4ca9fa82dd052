package dev.quorate.server.replica;

import dev.quorate.replication.EventStatus;
import dev.quorate.replication.LogEvent;
import dev.quorate.replication.Replica;
import dev.quorate.transaction.engine.Database;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Feeds committed events to the {@link Database}, and runs the tasks that are ordered with them.
 */
final class ApplyThread implements AutoCloseable {
  private static final int MAX_BATCH_BYTES = 4 << 20;

  /** Smaller progress is reported by the protocol thread's next cycle, which saves a wake-up. */
  private static final int WAKE_UP_BYTES = 256 << 10;

  private sealed interface Item {}

  private record Delivery(List<LogEvent> events) implements Item {}

  private record OrderedTask(BatchWorker.Task task) implements Item {}

  private final Database database;
  private final ProtocolThread protocolThread;
  private final BatchWorker<Item> worker;
  private final AtomicLong unreportedLsn = new AtomicLong();
  private final List<LogEvent> batch = new ArrayList<>();
  private volatile long applyingLsn;
  private long batchBytes;
  private boolean batchOpensTerm;
  private Set<Long> reportedIdsShortOfSpace = Set.of();

  ApplyThread(Database database, ProtocolThread protocolThread) {
    this.database = database;
    this.protocolThread = protocolThread;
    worker = new BatchWorker<>("applier", this::handleItems, protocolThread::fail);
  }

  void submitEvents(List<LogEvent> events) {
    worker.submit(new Delivery(events));
  }

  /** Runs {@code task} after the events that were submitted before it. */
  void submitTask(BatchWorker.Task task) {
    worker.submit(new OrderedTask(task));
  }

  /** Returns the first LSN of the batch that is being applied, or 0. */
  long getApplyingLsn() {
    return applyingLsn;
  }

  /** Tells the state machine what was applied since the last call. */
  void reportProgress(Replica replica) {
    if (unreportedLsn.get() != 0) {
      replica.onApplied(unreportedLsn.getAndSet(0));
    }
  }

  private void handleItems(List<Item> items) throws IOException {
    for (Item item : items) {
      switch (item) {
        case Delivery delivery -> addEvents(delivery.events());
        case OrderedTask ordered -> {
          applyBatch();
          ordered.task().run();
        }
      }
    }
    applyBatch();
  }

  private void addEvents(List<LogEvent> events) {
    for (LogEvent event : events) {
      batch.add(event);
      batchBytes += event.getEncodedSize();
      batchOpensTerm |= event.getStatus() == EventStatus.OPENING;
    }
    if (batchBytes >= MAX_BATCH_BYTES) {
      applyBatch();
    }
  }

  private void applyBatch() {
    if (batch.isEmpty()) {
      reportSpaceShortage();
      return;
    }
    applyingLsn = batch.getFirst().getLsn();
    database.apply(batch);
    applyingLsn = 0;
    reportSpaceShortage();
    unreportedLsn.set(batch.getLast().getLsn());
    if (batchOpensTerm || batchBytes >= WAKE_UP_BYTES) {
      protocolThread.requestCycle();
    }
    batch.clear();
    batchBytes = 0;
    batchOpensTerm = false;
  }

  /** It precedes the report of progress, which lets the coordinator log more. */
  private void reportSpaceShortage() {
    Set<Long> transactionIds = database.pollIdsShortOfSpace();
    if (!transactionIds.equals(reportedIdsShortOfSpace)) {
      reportedIdsShortOfSpace = transactionIds;
      protocolThread.submitInput(replica -> replica.onSpaceShortage(transactionIds));
    }
  }

  @Override
  public void close() {
    worker.close();
  }
}
