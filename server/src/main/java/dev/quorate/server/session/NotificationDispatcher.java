package dev.quorate.server.session;

import dev.quorate.sql.builtin.Notification;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.transaction.engine.Database;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/**
 * Passes the notifications that this node applies to its listening sessions. It never makes the
 * apply thread wait: past a limit, the session that is furthest behind is ended instead.
 */
final class NotificationDispatcher implements Database.MessageListener {
  /** A notification that counts toward the limit until its last listener has released it. */
  final class Entry {
    final Notification notification;
    private final long sizeBytes;
    private final AtomicInteger referenceCount = new AtomicInteger(1);

    private Entry(Notification notification, int messageLength) {
      this.notification = notification;
      sizeBytes = ENTRY_OVERHEAD_BYTES + 2L * messageLength;
      queuedBytes.addAndGet(sizeBytes);
    }

    void retain() {
      referenceCount.incrementAndGet();
      queuedBytes.addAndGet(REFERENCE_BYTES);
    }

    void release() {
      queuedBytes.addAndGet(referenceCount.decrementAndGet() == 0 ? -sizeBytes : -REFERENCE_BYTES);
    }
  }

  private record Channel(int databaseOid, String name) {}

  private static final long ENTRY_OVERHEAD_BYTES = 160;
  private static final long REFERENCE_BYTES = 8;

  private final long maxQueuedBytes;
  private final AtomicLong queuedBytes = new AtomicLong();
  private final Map<Channel, Set<NotificationQueue>> queuesByChannel = new ConcurrentHashMap<>();

  NotificationDispatcher(long maxQueuedBytes) {
    this.maxQueuedBytes = maxQueuedBytes;
  }

  long getQueuedBytes() {
    return queuedBytes.get();
  }

  void subscribe(String channel, NotificationQueue queue) {
    queuesByChannel.compute(
        new Channel(queue.getDatabaseOid(), channel),
        (_, queues) -> {
          Set<NotificationQueue> result = queues == null ? ConcurrentHashMap.newKeySet() : queues;
          result.add(queue);
          return result;
        });
  }

  void unsubscribe(String channel, NotificationQueue queue) {
    queuesByChannel.computeIfPresent(
        new Channel(queue.getDatabaseOid(), channel),
        (_, queues) -> queues.remove(queue) && queues.isEmpty() ? null : queues);
  }

  @Override
  public void onMessages(List<byte[]> messages) {
    for (byte[] message : messages) {
      Notification notification = queuesByChannel.isEmpty() ? null : Notification.decode(message);
      Set<NotificationQueue> queues =
          notification == null
              ? null
              : queuesByChannel.get(
                  new Channel(notification.databaseOid(), notification.channel()));
      if (notification != null && queues != null) {
        Entry entry = new Entry(notification, message.length);
        queues.forEach(queue -> queue.addEntry(entry));
        entry.release();
        enforceLimit();
      }
    }
  }

  private void enforceLimit() {
    while (queuedBytes.get() > maxQueuedBytes) {
      NotificationQueue slowest =
          streamQueues().max(Comparator.comparingInt(NotificationQueue::getLength)).orElse(null);
      if (slowest == null || slowest.getLength() == 0) {
        return;
      }
      slowest.fail(
          new SqlException(
                  SqlState.PROGRAM_LIMIT_EXCEEDED,
                  "terminating connection because its unread notifications exceed the limit of "
                      + maxQueuedBytes
                      + " bytes")
              .with(
                  SqlException.Field.HINT,
                  "A listener must end its transactions and read its connection."));
    }
  }

  @Override
  public void onMessagesLost() {
    streamQueues()
        .forEach(queue ->
            queue.fail(
                new SqlException(
                    SqlState.ADMIN_SHUTDOWN,
                    "terminating connection because this node was rebuilt, and has missed notifications")));
  }

  private Stream<NotificationQueue> streamQueues() {
    return queuesByChannel.values().stream().flatMap(Set::stream).distinct();
  }
}
