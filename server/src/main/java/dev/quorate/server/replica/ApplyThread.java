package dev.quorate.server.replica;

import dev.quorate.replication.EventStatus;
import dev.quorate.replication.LogEvent;
import dev.quorate.replication.Replica;
import dev.quorate.transaction.Database;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Feeds committed events to the {@link Database}, and runs the tasks that are ordered with them.
 * While nothing reads this replica, events are delivered in larger groups, which cost less for each
 * transaction. See journal/write-buffer.md.
 */
final class ApplyThread implements AutoCloseable {
  private static final int MAX_BATCH_BYTES = 4 << 20;

  /** Smaller progress is reported by the protocol thread's next cycle, which saves a wake-up. */
  private static final int WAKE_UP_BYTES = 256 << 10;

  /** Bounds what a takeover, or the first read for a while, finds left to apply. */
  private static final Duration MAX_DEFERRAL = Duration.ofMillis(10);

  private sealed interface Item {}

  private record Delivery(List<LogEvent> events) implements Item {}

  private record OrderedTask(BatchWorker.Task task) implements Item {}

  private final Database database;
  private final ProtocolThread protocolThread;
  private final BatchWorker<Item> worker;
  private final AtomicLong unreportedLsn = new AtomicLong();

  // Used by the protocol thread.
  private List<LogEvent> deferredEvents = new ArrayList<>();
  private long deferredBytes;
  private long lastDeliveryNanos = System.nanoTime();

  // Used by the apply thread.
  private final List<LogEvent> batch = new ArrayList<>();
  private long batchBytes;
  private boolean batchOpensTerm;

  ApplyThread(Database database, ProtocolThread protocolThread) {
    this.database = database;
    this.protocolThread = protocolThread;
    worker = new BatchWorker<>("applier", this::handleItems, protocolThread::fail);
  }

  void submitEvents(List<LogEvent> events) {
    boolean opensTerm = false;
    for (LogEvent event : events) {
      deferredBytes += event.getEncodedSize();
      opensTerm |= event.getStatus() == EventStatus.OPENING;
    }
    deferredEvents.addAll(events);
    if (opensTerm || deferredBytes >= WAKE_UP_BYTES || isDeliveryDue()) {
      deliverEvents();
    }
  }

  /** Runs {@code task} after the events that were submitted before it. */
  void submitTask(BatchWorker.Task task) {
    deliverEvents();
    worker.submit(new OrderedTask(task));
  }

  /** Tells the state machine what was applied since the last call. Called in every cycle. */
  void reportProgress(Replica replica) {
    if (isDeliveryDue()) {
      deliverEvents();
    }
    if (unreportedLsn.get() != 0) {
      replica.onApplied(unreportedLsn.getAndSet(0));
    }
  }

  private boolean isDeliveryDue() {
    return database.hasReaders() || System.nanoTime() - lastDeliveryNanos >= MAX_DEFERRAL.toNanos();
  }

  private void deliverEvents() {
    if (!deferredEvents.isEmpty()) {
      worker.submit(new Delivery(deferredEvents));
      deferredEvents = new ArrayList<>(deferredEvents.size());
      deferredBytes = 0;
      lastDeliveryNanos = System.nanoTime();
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
      return;
    }
    database.apply(batch);
    unreportedLsn.set(batch.getLast().getLsn());
    if (batchOpensTerm || batchBytes >= WAKE_UP_BYTES) {
      protocolThread.requestCycle();
    }
    batch.clear();
    batchBytes = 0;
    batchOpensTerm = false;
  }

  @Override
  public void close() {
    worker.close();
  }
}
