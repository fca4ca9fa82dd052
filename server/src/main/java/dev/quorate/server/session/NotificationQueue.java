package dev.quorate.server.session;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.quorate.pgwire.BackendEncoder;
import dev.quorate.server.session.NotificationChannel.Entry;
import dev.quorate.server.session.NotificationChannel.Position;
import dev.quorate.sql.builtin.Notification;
import dev.quorate.sql.error.SqlException;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.SortedSet;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * The notifications that wait for one session: its position in each of its channels. It subscribes
 * at LISTEN and unsubscribes only between transactions, so neither a commit nor a rollback leaves a
 * gap.
 */
final class NotificationQueue {
  private static final class Subscription {
    final NotificationChannel channel;
    Position position;

    Subscription(NotificationChannel channel) {
      this.channel = channel;
      position = channel.getEnd();
    }

    long getNextSequence() {
      Entry entry = position.entry;
      return entry == null ? Long.MAX_VALUE : entry.sequence();
    }
  }

  /** What an idle session writes before the other sessions of its event loop have their turn. */
  static final int MAX_NOTIFICATIONS_PER_TURN = 512;

  private final Session session;
  private final NotificationDispatcher dispatcher;
  private final NotificationPacer pacer;
  private final AtomicBoolean isDeliveryScheduled = new AtomicBoolean();

  // Only the session's event loop uses these.
  private final Set<String> subscribedChannels = new HashSet<>();
  private SortedSet<String> channels = Collections.emptySortedSet();
  private boolean hasUnlistened;

  @GuardedBy("this")
  private final Map<String, Subscription> subscriptions = new HashMap<>();

  /** The subscriptions that have an unread notification up to {@link #visibleSequence}. */
  @GuardedBy("this")
  private final Queue<Subscription> readySubscriptions =
      new PriorityQueue<>(1, Comparator.comparingLong(Subscription::getNextSequence));

  @GuardedBy("this")
  private long visibleSequence;

  @GuardedBy("this")
  private boolean isClosed;

  NotificationQueue(Session session) {
    this.session = session;
    dispatcher = session.services.notifications();
    pacer = dispatcher.getPacer(session.eventLoop);
  }

  /** Precedes the reply to the statement that has set {@code newChannels}. */
  @SuppressWarnings("ReferenceEquality") // It runs after every statement.
  void setChannels(SortedSet<String> newChannels) {
    if (newChannels != channels) {
      channels = newChannels;
      channels.stream().filter(subscribedChannels::add).forEach(this::subscribe);
      hasUnlistened = subscribedChannels.size() > channels.size();
    }
  }

  private synchronized void subscribe(String name) {
    if (!isClosed) {
      subscriptions.put(
          name, new Subscription(dispatcher.subscribe(session.state.getDatabaseOid(), name, this)));
    }
  }

  /**
   * Writes at most {@code maxCount} notifications, or until the client stops reading, and schedules
   * the rest. The session must be between transactions.
   */
  void writeNotifications(int maxCount) {
    if (hasUnlistened) {
      unsubscribeExcept(channels);
    }
    for (int count = 0; !session.output.isStalled(); count++) {
      if (count == maxCount) {
        scheduleDelivery();
        return;
      }
      Notification notification = pollNotification();
      if (notification == null) {
        return;
      }
      BackendEncoder.writeNotification(
          session.output.getBuffer(),
          notification.processId(),
          notification.channel(),
          notification.payload());
      session.output.flushIfFull();
    }
  }

  /** Makes the session write its notifications if it is idle. It is thread-safe. */
  void scheduleDelivery() {
    if (!isDeliveryScheduled.get() && isDeliveryScheduled.compareAndSet(false, true)) {
      pacer.submitDelivery(() -> {
        isDeliveryScheduled.set(false);
        session.sendNotificationsIfIdle();
      });
    }
  }

  /** Returns the size of the unread notifications of each channel that has some. */
  synchronized Map<NotificationChannel, Long> measureUnreadBytes() {
    Map<NotificationChannel, Long> bytesByChannel = new HashMap<>();
    for (Subscription subscription : subscriptions.values()) {
      long unreadBytes =
          subscription.channel.getEnd().offsetBytes - subscription.position.offsetBytes;
      if (unreadBytes > 0) {
        bytesByChannel.put(subscription.channel, unreadBytes);
      }
    }
    return bytesByChannel;
  }

  /** Ends the session, which gets no later notification. It is thread-safe. */
  void fail(SqlException reason) {
    discardPositions();
    session.requestTermination(reason);
  }

  void close() {
    discardPositions();
    unsubscribeExcept(Set.of());
  }

  private synchronized void unsubscribeExcept(Set<String> keptChannels) {
    subscribedChannels.stream()
        .filter(name -> !keptChannels.contains(name))
        .forEach(name -> dispatcher.unsubscribe(session.state.getDatabaseOid(), name, this));
    subscribedChannels.retainAll(keptChannels);
    subscriptions.keySet().retainAll(keptChannels);
    hasUnlistened = false;
    findReadySubscriptions();
  }

  private synchronized @Nullable Notification pollNotification() {
    if (readySubscriptions.isEmpty() && visibleSequence < dispatcher.getLastSequence()) {
      findReadySubscriptions();
    }
    Subscription subscription = readySubscriptions.poll();
    Entry entry = subscription == null ? null : subscription.position.entry;
    if (subscription == null || entry == null) {
      return null;
    }
    subscription.position = entry.next();
    addIfReady(subscription);
    return entry.notification();
  }

  @GuardedBy("this")
  private void findReadySubscriptions() {
    visibleSequence = dispatcher.getLastSequence();
    readySubscriptions.clear();
    for (Subscription subscription : subscriptions.values()) {
      addIfReady(subscription);
    }
  }

  /** A later entry must wait, since another channel may not have an earlier one yet. */
  @GuardedBy("this")
  private void addIfReady(Subscription subscription) {
    if (subscription.getNextSequence() <= visibleSequence) {
      readySubscriptions.add(subscription);
    }
  }

  private synchronized void discardPositions() {
    isClosed = true;
    subscriptions.clear();
    readySubscriptions.clear();
  }
}
