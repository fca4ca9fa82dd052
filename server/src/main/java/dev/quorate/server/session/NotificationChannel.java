package dev.quorate.server.session;

import dev.quorate.sql.builtin.Notification;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The notifications of one channel, as a linked list that all its listeners share. Only their
 * positions refer to the older entries, so the collector frees what all have read.
 */
final class NotificationChannel {
  /** {@code sequence} orders the notifications of all channels. */
  record Entry(Notification notification, long sequence, Position next) {}

  /** The point before an entry, which at the end of the list has yet to arrive. */
  static final class Position {
    /** The size of all earlier entries. */
    final long offsetBytes;

    volatile @Nullable Entry entry;

    private Position(long offsetBytes) {
      this.offsetBytes = offsetBytes;
    }
  }

  final Set<NotificationQueue> queues = ConcurrentHashMap.newKeySet();
  private volatile Position end = new Position(0);

  Position getEnd() {
    return end;
  }

  /** Only the apply thread calls it. */
  void append(Notification notification, long sequence, long sizeBytes) {
    Position previous = end;
    Position next = new Position(previous.offsetBytes + sizeBytes);
    end = next;
    previous.entry = new Entry(notification, sequence, next);
  }
}
