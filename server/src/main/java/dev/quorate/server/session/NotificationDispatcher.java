package dev.quorate.server.session;

import dev.quorate.sql.builtin.Notification;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.transaction.engine.Database;
import io.netty.util.concurrent.EventExecutor;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Passes the notifications that this node applies to its listening sessions. The apply thread
 * appends each to its channel once, whatever the number of listeners. Another thread wakes those,
 * and past a limit ends the sessions that are furthest behind.
 */
final class NotificationDispatcher implements Database.MessageListener {
  private record ChannelKey(int databaseOid, String name) {}

  /** The unread notifications of one session. */
  private record Backlog(
      NotificationQueue queue, Map<NotificationChannel, Long> bytesByChannel, long totalBytes) {}

  private static final long ENTRY_OVERHEAD_BYTES = 160;

  private final long maxQueuedBytes;
  private final Executor notifier =
      new ThreadPoolExecutor(
          0,
          1,
          1,
          TimeUnit.MINUTES,
          new LinkedBlockingQueue<>(),
          Thread.ofPlatform().name("notifier").daemon().factory());
  private final Map<ChannelKey, NotificationChannel> channels = new ConcurrentHashMap<>();
  private final Map<EventExecutor, NotificationPacer> pacersByLoop = new ConcurrentHashMap<>();
  private final Set<NotificationChannel> unannouncedChannels = ConcurrentHashMap.newKeySet();
  private final AtomicBoolean isAnnouncementScheduled = new AtomicBoolean();

  /** An upper bound of the queued bytes: the last measurement, and all that was appended since. */
  private final AtomicLong estimatedBytes = new AtomicLong();

  private volatile long lastSequence;

  NotificationDispatcher(long maxQueuedBytes) {
    this.maxQueuedBytes = maxQueuedBytes;
  }

  /** Returns the size of the notifications that some session has not read. */
  long getQueuedBytes() {
    Map<NotificationChannel, Long> retainedBytes = new HashMap<>();
    return listBacklogs().stream().mapToLong(backlog -> retain(backlog, retainedBytes)).sum();
  }

  /** Returns the sequence number up to which every notification is in its channel. */
  long getLastSequence() {
    return lastSequence;
  }

  NotificationPacer getPacer(EventExecutor eventLoop) {
    return pacersByLoop.computeIfAbsent(eventLoop, NotificationPacer::new);
  }

  NotificationChannel subscribe(int databaseOid, String name, NotificationQueue queue) {
    return Objects.requireNonNull(
        channels.compute(
            new ChannelKey(databaseOid, name),
            (_, existing) -> {
              NotificationChannel channel = existing == null ? new NotificationChannel() : existing;
              channel.queues.add(queue);
              return channel;
            }));
  }

  void unsubscribe(int databaseOid, String name, NotificationQueue queue) {
    channels.computeIfPresent(
        new ChannelKey(databaseOid, name),
        (_, channel) -> channel.queues.remove(queue) && channel.queues.isEmpty() ? null : channel);
  }

  @Override
  public void onMessages(List<byte[]> messages) {
    long sequence = lastSequence;
    long addedBytes = 0;
    Set<NotificationChannel> changedChannels = new HashSet<>();
    for (byte[] message : messages) {
      Notification notification = channels.isEmpty() ? null : Notification.decode(message);
      NotificationChannel channel =
          notification == null
              ? null
              : channels.get(new ChannelKey(notification.databaseOid(), notification.channel()));
      if (notification != null && channel != null) {
        long sizeBytes = ENTRY_OVERHEAD_BYTES + 2L * message.length;
        channel.append(notification, ++sequence, sizeBytes);
        addedBytes += sizeBytes;
        changedChannels.add(channel);
      }
    }
    if (changedChannels.isEmpty()) {
      return;
    }
    lastSequence = sequence;
    estimatedBytes.addAndGet(addedBytes);
    unannouncedChannels.addAll(changedChannels);
    if (isAnnouncementScheduled.compareAndSet(false, true)) {
      notifier.execute(this::announceChanges);
    }
  }

  private void announceChanges() {
    isAnnouncementScheduled.set(false);
    for (NotificationChannel channel : List.copyOf(unannouncedChannels)) {
      unannouncedChannels.remove(channel);
      channel.queues.forEach(NotificationQueue::scheduleDelivery);
    }
    long previousEstimate = estimatedBytes.get();
    if (previousEstimate > maxQueuedBytes) {
      estimatedBytes.addAndGet(enforceLimit() - previousEstimate);
    }
  }

  /** Keeps the sessions that are least behind, as far as they fit. Returns what they retain. */
  private long enforceLimit() {
    Map<NotificationChannel, Long> retainedBytes = new HashMap<>();
    long totalBytes = 0;
    long keptBytes = 0;
    List<Backlog> backlogs = listBacklogs();
    backlogs.sort(Comparator.comparingLong(Backlog::totalBytes));
    for (Backlog backlog : backlogs) {
      totalBytes += retain(backlog, retainedBytes);
      if (totalBytes <= maxQueuedBytes) {
        keptBytes = totalBytes;
      } else {
        backlog.queue.fail(createLimitError());
      }
    }
    return keptBytes;
  }

  private SqlException createLimitError() {
    return new SqlException(
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            "terminating connection because its unread notifications exceed the limit of "
                + maxQueuedBytes
                + " bytes")
        .with(
            SqlException.Field.HINT,
            "A listener must end its transactions and read its connection.");
  }

  /** Raises {@code retainedBytes} to cover {@code backlog}, and returns the total increase. */
  private static long retain(Backlog backlog, Map<NotificationChannel, Long> retainedBytes) {
    long addedBytes = 0;
    for (Map.Entry<NotificationChannel, Long> unread : backlog.bytesByChannel.entrySet()) {
      long increase = unread.getValue() - retainedBytes.getOrDefault(unread.getKey(), 0L);
      if (increase > 0) {
        retainedBytes.put(unread.getKey(), unread.getValue());
        addedBytes += increase;
      }
    }
    return addedBytes;
  }

  private List<Backlog> listBacklogs() {
    List<Backlog> backlogs = new ArrayList<>();
    for (NotificationQueue queue : collectQueues()) {
      Map<NotificationChannel, Long> bytesByChannel = queue.measureUnreadBytes();
      long totalBytes = bytesByChannel.values().stream().mapToLong(Long::longValue).sum();
      backlogs.add(new Backlog(queue, bytesByChannel, totalBytes));
    }
    return backlogs;
  }

  @Override
  public void onMessagesLost() {
    for (NotificationQueue queue : collectQueues()) {
      queue.fail(
          new SqlException(
              SqlState.ADMIN_SHUTDOWN,
              "terminating connection because this node was rebuilt, and has missed notifications"));
    }
  }

  private Set<NotificationQueue> collectQueues() {
    Set<NotificationQueue> queues = new HashSet<>();
    channels.values().forEach(channel -> queues.addAll(channel.queues));
    return queues;
  }
}
