package dev.quorate.transaction.apply;

import dev.quorate.replication.EventStatus;
import dev.quorate.replication.LogEvent;
import dev.quorate.storage.rows.ByteStringCodec;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/**
 * The payloads of ACTIVE and COMMITTED events. An ABORTED event has none.
 *
 * <pre>
 * CHANGES   type, count (4), changes
 * SORTED    as CHANGES; from cluster version 4
 * ROLLBACK  type, number of changes to keep (4)
 * COMMIT    type, count (4) and checksum (8) of the changes logged before, changes
 * CHECKSUM  as COMMIT; each replica also takes a checksum of its rows at this LSN
 * SNAPSHOT  as COMMIT; each replica also offers a snapshot at this LSN (cluster version 4)
 * change    kind (1), key, value unless the kind is DELETE
 * </pre>
 *
 * <p>The SORTED events of a transaction precede its other changes, and are never rolled back. They
 * hold puts and deletions whose keys ascend strictly across all of them, except for reserved keys,
 * which only readers of the log use.
 *
 * <p>From cluster version 2, the type of a COMMIT or CHECKSUM may have the TIMED bit. The commit
 * time (8), in microseconds since the Unix epoch, then follows the checksum.
 *
 * <p>From cluster version 4, a type may have the COMPRESSED bit. Its changes are then replaced by
 * their {@link CompressedChanges}. A COMMIT may have the LOADED bit, a hint that its changes fill
 * new storage and so should not enter the row cache.
 */
public final class Payload {
  static final byte CHANGES = 1;
  static final byte ROLLBACK = 2;
  public static final byte COMMIT = 3;
  public static final byte CHECKSUM = 4;
  public static final byte SNAPSHOT = 5;
  static final byte SORTED = 6;

  public static final byte[] EMPTY = {};

  /** The commit time of a record that has none. */
  public static final long NO_TIME = 0;

  private static final int TIMED = 0x40;
  private static final int COMPRESSED = 0x20;
  private static final int LOADED = 0x10;
  private static final int FLAGS = TIMED | COMPRESSED | LOADED;
  private static final int ACTIVE_HEADER_BYTES = 1 + Integer.BYTES;
  private static final int COMMIT_HEADER_BYTES = ACTIVE_HEADER_BYTES + Long.BYTES;
  private static final Change.Kind[] KINDS = Change.Kind.values();

  /** Adding a key to a table file takes about as long as adding this many bytes of its value. */
  private static final int SORTED_CHANGE_COST = 64;

  private Payload() {}

  public static byte[] encodeChanges(List<Change> changes) {
    return encodeActive(CHANGES, changes);
  }

  public static byte[] encodeSortedChanges(List<Change> changes) {
    return encodeActive(SORTED, changes);
  }

  private static byte[] encodeActive(byte type, List<Change> changes) {
    return putChanges(
        allocate(ACTIVE_HEADER_BYTES, changes).put(type).putInt(changes.size()), changes);
  }

  public static byte[] encodeRollback(int keptCount) {
    return ByteBuffer.allocate(ACTIVE_HEADER_BYTES).put(ROLLBACK).putInt(keptCount).array();
  }

  public static byte[] encodeCommit(
      byte type, LoggedChanges logged, List<Change> changes, long commitMicros) {
    boolean timed = commitMicros != NO_TIME;
    ByteBuffer buffer = allocate(COMMIT_HEADER_BYTES + (timed ? Long.BYTES : 0), changes);
    buffer.put(timed ? (byte) (type | TIMED) : type);
    buffer.putInt(logged.getCount()).putLong(logged.getChecksum());
    return putChanges(timed ? buffer.putLong(commitMicros) : buffer, changes);
  }

  public static byte getType(ByteBuffer payload) {
    return (byte) (payload.get(0) & ~FLAGS);
  }

  /** Sets the LOADED bit of a COMMIT {@code payload}, which needs cluster version 4. */
  public static void markAsLoaded(byte[] payload) {
    payload[0] |= LOADED;
  }

  static boolean isLoaded(ByteBuffer payload) {
    return (payload.get(0) & LOADED) != 0;
  }

  public static boolean requestsSnapshot(LogEvent event) {
    return event.getStatus() == EventStatus.COMMITTED
        && (event.getEncodedBytes()[LogEvent.HEADER_BYTES] & ~FLAGS) == SNAPSHOT;
  }

  /** Returns the commit time of a COMMIT or CHECKSUM payload, or {@link #NO_TIME}. */
  public static long getCommitMicros(ByteBuffer payload) {
    return isTimed(payload) ? payload.getLong(COMMIT_HEADER_BYTES) : NO_TIME;
  }

  /** Replaces the time of a commit's {@code payload}, if it has one. */
  public static void updateCommitMicros(byte[] payload, long commitMicros) {
    ByteBuffer buffer = ByteBuffer.wrap(payload);
    if (isTimed(buffer)) {
      buffer.putLong(COMMIT_HEADER_BYTES, commitMicros);
    }
  }

  private static boolean isTimed(ByteBuffer payload) {
    return (payload.get(0) & TIMED) != 0;
  }

  public static int getCount(ByteBuffer payload) {
    return payload.getInt(1);
  }

  static long getCommitChecksum(ByteBuffer payload) {
    return payload.getLong(ACTIVE_HEADER_BYTES);
  }

  static int computeCrc(ByteBuffer payload) {
    CRC32C crc = new CRC32C();
    crc.update(payload.duplicate());
    return (int) crc.getValue();
  }

  /** Passes each change of a CHANGES, SORTED, COMMIT or CHECKSUM payload to {@code consumer}. */
  public static void decodeChanges(ByteBuffer payload, Consumer<Change> consumer) {
    ByteBuffer stored = payload.duplicate().position(getHeaderSize(payload));
    ByteBuffer buffer = isCompressed(payload) ? CompressedChanges.decode(stored) : stored;
    while (buffer.hasRemaining()) {
      Change.Kind kind = KINDS[buffer.get()];
      byte[] key = ByteStringCodec.read(buffer);
      byte[] value = kind == Change.Kind.DELETE ? null : ByteStringCodec.read(buffer);
      consumer.accept(new Change.Unversioned(kind, key, value));
    }
  }

  /**
   * Returns {@code payload}, which has {@code changeCount} changes, or a smaller equivalent for
   * cluster version 4.
   */
  public static byte[] compress(byte[] payload, int changeCount) {
    byte[] compressed =
        CompressedChanges.tryEncode(payload, getHeaderSize(ByteBuffer.wrap(payload)), changeCount);
    if (compressed == null) {
      return payload;
    }
    compressed[0] |= COMPRESSED;
    return compressed;
  }

  /** Returns the size that {@code payload} had before {@link #compress}. */
  public static int getDecodedSize(ByteBuffer payload) {
    int headerBytes = getHeaderSize(payload);
    return isCompressed(payload) ? headerBytes + payload.getInt(headerBytes) : payload.remaining();
  }

  /**
   * Returns by how many bytes the work of applying {@code payload} exceeds its size. A takeover
   * waits for that work, so the log's backlog is bounded by their sum.
   */
  public static long getExtraApplyCost(byte[] payload) {
    if (payload.length == 0 || ((payload[0] & COMPRESSED) == 0 && !isSorted(payload))) {
      return 0;
    }
    ByteBuffer buffer = ByteBuffer.wrap(payload);
    long changeCost = isSorted(payload) ? (long) SORTED_CHANGE_COST * getCount(buffer) : 0;
    return getDecodedSize(buffer) - payload.length + changeCost;
  }

  public static boolean isSorted(byte[] payload) {
    return (payload[0] & ~COMPRESSED) == SORTED;
  }

  private static boolean isCompressed(ByteBuffer payload) {
    return (payload.get(0) & COMPRESSED) != 0;
  }

  private static int getHeaderSize(ByteBuffer payload) {
    byte type = getType(payload);
    return (type == COMMIT || type == CHECKSUM || type == SNAPSHOT
            ? COMMIT_HEADER_BYTES
            : ACTIVE_HEADER_BYTES)
        + (isTimed(payload) ? Long.BYTES : 0);
  }

  /** Returns the size that {@link #addPut} writes. */
  public static int getPutSize(int keyLength, int valueLength) {
    return 1
        + ByteStringCodec.getEncodedSize(keyLength)
        + ByteStringCodec.getEncodedSize(valueLength);
  }

  /** Appends a put to the changes of a COMMIT payload, whose header does not count them. */
  public static void addPut(
      ByteBuffer payload,
      byte[] key,
      int keyStart,
      int keyEnd,
      byte[] value,
      int valueStart,
      int valueEnd) {
    ByteStringCodec.write(payload.put((byte) Change.Kind.PUT.ordinal()), key, keyStart, keyEnd);
    ByteStringCodec.write(payload, value, valueStart, valueEnd);
  }

  public static int getEncodedSize(Change change) {
    byte[] value = change.value();
    return 1
        + ByteStringCodec.getEncodedSize(change.key())
        + (value == null ? 0 : ByteStringCodec.getEncodedSize(value));
  }

  private static ByteBuffer allocate(int headerBytes, List<Change> changes) {
    int sizeBytes = headerBytes;
    for (Change change : changes) {
      sizeBytes += getEncodedSize(change);
    }
    return ByteBuffer.allocate(sizeBytes);
  }

  private static byte[] putChanges(ByteBuffer buffer, List<Change> changes) {
    for (Change change : changes) {
      ByteStringCodec.write(buffer.put((byte) change.kind().ordinal()), change.key());
      byte[] value = change.value();
      if (value != null) {
        ByteStringCodec.write(buffer, value);
      }
    }
    return buffer.array();
  }
}
