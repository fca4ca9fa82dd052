package dev.quorate.sql.catalog;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.quorate.sql.codec.KeySpace;
import dev.quorate.transaction.ColumnMasks;
import dev.quorate.transaction.Transaction;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Links the stamp of each catalog to its predecessor's and to the OIDs that differ, so that a node
 * reads only those. The entries form a ring, which needs no cleanup. A stamp is a UUID, which from
 * {@link ClusterVersion#V2} on is followed by a colon and the index of its entry.
 */
final class CatalogChangeLog {
  static final int ENTRY_COUNT = 4_096;
  private static final byte FORMAT_VERSION = 1;

  /** {@code changedOids} are those whose object or comments differ from {@code previousStamp}'s. */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  record Entry(String previousStamp, int[] changedOids) {}

  private CatalogChangeLog() {}

  static String createUnloggedStamp() {
    return UUID.randomUUID().toString();
  }

  /** Logs a change, and returns its stamp. The transaction holds the lock for the commit. */
  static String append(Transaction transaction, String previousStamp, Set<Integer> changedOids) {
    int index = (findIndex(previousStamp) + 1) % ENTRY_COUNT;
    String stamp = createUnloggedStamp() + ":" + index;
    ByteBuffer entry =
        ByteBuffer.allocate(
            3 + stamp.length() + previousStamp.length() + Integer.BYTES * changedOids.size());
    entry.put(FORMAT_VERSION);
    entry.put((byte) stamp.length()).put(stamp.getBytes(US_ASCII));
    entry.put((byte) previousStamp.length()).put(previousStamp.getBytes(US_ASCII));
    changedOids.forEach(entry::putInt);
    transaction.put(KeySpace.CATALOG_CHANGE.getPrefix(index), entry.array(), ColumnMasks.ALL);
    return stamp;
  }

  /**
   * Adds to {@code changedOids} the changes that lead to {@code stamp} from the latest stamp that
   * {@code isBase}, and returns that one. Returns null if the log does not reach back to it.
   */
  static @Nullable String collectChanges(
      Transaction transaction, String stamp, Predicate<String> isBase, Set<Integer> changedOids) {
    String current = stamp;
    while (!isBase.test(current)) {
      Entry entry = findEntry(transaction, current);
      if (entry == null) {
        return null;
      }
      Arrays.stream(entry.changedOids()).forEach(changedOids::add);
      current = entry.previousStamp();
    }
    return current;
  }

  /** Returns null if the change to {@code stamp} was not logged, or has been overwritten. */
  static @Nullable Entry findEntry(Transaction transaction, String stamp) {
    int index = findIndex(stamp);
    byte[] value =
        index < 0 ? null : CatalogStore.readValue(transaction, KeySpace.CATALOG_CHANGE, index);
    if (value == null) {
      return null;
    }
    ByteBuffer entry = ByteBuffer.wrap(value);
    if (entry.get() != FORMAT_VERSION || !readStamp(entry).equals(stamp)) {
      return null;
    }
    String previousStamp = readStamp(entry);
    int[] changedOids = new int[entry.remaining() / Integer.BYTES];
    entry.asIntBuffer().get(changedOids);
    return new Entry(previousStamp, changedOids);
  }

  /**
   * Returns whether the entry of {@code stamp} is in the quarter of the ring before the other's.
   */
  static boolean isRecentPredecessor(String stamp, String laterStamp) {
    int index = findIndex(stamp);
    int laterIndex = findIndex(laterStamp);
    int distance = Math.floorMod(laterIndex - index, ENTRY_COUNT);
    return index >= 0 && laterIndex >= 0 && distance > 0 && distance <= ENTRY_COUNT / 4;
  }

  private static int findIndex(String stamp) {
    int colonIndex = stamp.indexOf(':');
    return colonIndex < 0 ? -1 : Integer.parseInt(stamp.substring(colonIndex + 1));
  }

  private static String readStamp(ByteBuffer entry) {
    byte[] bytes = new byte[entry.get()];
    entry.get(bytes);
    return new String(bytes, US_ASCII);
  }
}
