package dev.quorate.replication.protocol;

import dev.quorate.replication.LogEvent;
import dev.quorate.replication.MessageBody.Append;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the appends that follow a gap in a follower's log, so that a catch-up advances by a window
 * in each round trip, and not only to the next lost message. It belongs to one {@link Follower}, so
 * a later use of an append equals a delay in the network. See journal/slow-links.md.
 */
final class ReorderBuffer {
  private final long maxBytes;
  private final NavigableMap<Long, Append> appendsByPreviousLsn = new TreeMap<>();
  private long byteCount;

  ReorderBuffer(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** Drops {@code append} if it has no events or does not fit; the coordinator sends it again. */
  void add(Append append) {
    long appendBytes = countBytes(append);
    if (appendBytes > 0
        && byteCount + appendBytes <= maxBytes
        && appendsByPreviousLsn.putIfAbsent(append.previous().lsn(), append) == null) {
      byteCount += appendBytes;
    }
  }

  /** Removes and returns an append that leaves no gap after {@code matchedLsn}, if there is one. */
  @Nullable Append pollContiguous(long matchedLsn) {
    Map.Entry<Long, Append> first = appendsByPreviousLsn.firstEntry();
    if (first == null || first.getKey() > matchedLsn) {
      return null;
    }
    appendsByPreviousLsn.pollFirstEntry();
    byteCount -= countBytes(first.getValue());
    return first.getValue();
  }

  private static long countBytes(Append append) {
    return append.events().stream().mapToLong(LogEvent::getEncodedSize).sum();
  }
}
