package dev.quorate.server.session;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.quorate.pgwire.BackendEncoder;
import dev.quorate.sql.builtin.Notification;
import dev.quorate.sql.error.SqlException;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.HashSet;
import java.util.Queue;
import java.util.Set;
import java.util.SortedSet;
import org.jspecify.annotations.Nullable;

/**
 * The notifications that wait for one session. It subscribes at LISTEN and unsubscribes only
 * between transactions, so neither a commit nor a rollback leaves a gap.
 */
final class NotificationQueue {
  private final Session session;
  private final NotificationDispatcher dispatcher;

  // Only the session's event loop uses these.
  private final Set<String> subscribedChannels = new HashSet<>();
  private SortedSet<String> channels = Collections.emptySortedSet();
  private boolean hasUnlistened;

  @GuardedBy("this")
  private final Queue<NotificationDispatcher.Entry> entries = new ArrayDeque<>();

  @GuardedBy("this")
  private boolean isClosed;

  NotificationQueue(Session session) {
    this.session = session;
    dispatcher = session.services.notifications();
  }

  int getDatabaseOid() {
    return session.state.getDatabaseOid();
  }

  /** Precedes the reply to the statement that has set {@code newChannels}. */
  @SuppressWarnings("ReferenceEquality") // It runs after every statement.
  void setChannels(SortedSet<String> newChannels) {
    if (newChannels != channels) {
      channels = newChannels;
      channels.stream()
          .filter(subscribedChannels::add)
          .forEach(channel -> dispatcher.subscribe(channel, this));
      hasUnlistened = subscribedChannels.size() > channels.size();
    }
  }

  /**
   * Writes notifications until the client stops reading. The session must be between transactions.
   */
  void writeNotifications() {
    if (hasUnlistened) {
      unsubscribeExcept(channels);
    }
    while (!session.output.isStalled()) {
      NotificationDispatcher.Entry entry = pollEntry();
      if (entry == null) {
        return;
      }
      entry.release();
      Notification notification = entry.notification;
      if (channels.contains(notification.channel())) {
        BackendEncoder.writeNotification(
            session.output.getBuffer(),
            notification.processId(),
            notification.channel(),
            notification.payload());
        session.output.flushIfFull();
      }
    }
  }

  synchronized void addEntry(NotificationDispatcher.Entry entry) {
    if (!isClosed) {
      entry.retain();
      entries.add(entry);
      if (entries.size() == 1) {
        session.eventLoop.execute(session::sendNotificationsIfIdle);
      }
    }
  }

  synchronized int getLength() {
    return entries.size();
  }

  /** Ends the session, which gets no later notification. It is thread-safe. */
  void fail(SqlException reason) {
    discardEntries();
    session.requestTermination(reason);
  }

  void close() {
    discardEntries();
    unsubscribeExcept(Set.of());
  }

  private void unsubscribeExcept(Set<String> keptChannels) {
    subscribedChannels.stream()
        .filter(channel -> !keptChannels.contains(channel))
        .forEach(channel -> dispatcher.unsubscribe(channel, this));
    subscribedChannels.retainAll(keptChannels);
    hasUnlistened = false;
  }

  private synchronized NotificationDispatcher.@Nullable Entry pollEntry() {
    return entries.poll();
  }

  private synchronized void discardEntries() {
    isClosed = true;
    entries.forEach(NotificationDispatcher.Entry::release);
    entries.clear();
  }
}
