package dev.quorate.transaction.spill;

import dev.quorate.storage.rows.DiskPolicy;
import dev.quorate.storage.rows.Keys;
import dev.quorate.storage.rows.RowStore;
import dev.quorate.transaction.TransactionException;
import dev.quorate.transaction.apply.Change;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The spilled row locks and changes of one transaction. Other transactions call only {@link
 * #findLock} and {@link #isLockValid}.
 *
 * <p>A {@link SpilledKey} is stored under its own key, which is never reserved. Under reserved keys
 * are, by address, the writes that newer ones have replaced, and the changes that only readers of
 * the log use.
 */
public final class SpilledKeys implements AutoCloseable {
  private static final byte OLDER_WRITE_MARKER = 1;
  private static final byte LOG_ONLY_MARKER = 2;
  private static final byte[] FIRST_ROW_KEY = {1};
  private static final byte[] END_KEY = {-1};

  private final SpillFile file;
  private final DiskPolicy policy;
  private final SpillIndex lockIndex = new SpillIndex();
  private final SpillIndex writeIndex = new SpillIndex();

  /** By table prefix. Most lookups end here, as those of ascending keys do. */
  private final NavigableMap<Long, SpilledTable> tables = new ConcurrentSkipListMap<>();

  /** The part of the running spill that {@link #tables} lacks. */
  private @Nullable SpilledTable pendingTable;

  /** The result of the last {@link #findOwnLock}, since a lock and a read of one key both ask. */
  private byte @Nullable [] cachedKey;

  private @Nullable SpilledKey cachedRecord;

  private long writtenBytes;

  /** {@code policy} is that of the transaction's own reads and writes. */
  public SpilledKeys(RowStore store, DiskPolicy policy) {
    file = new SpillFile(store);
    this.policy = policy;
  }

  public static int getPosition(long address) {
    return SpillIndex.getPosition(address);
  }

  /** Returns the size of the spilled writes, undone and replaced ones included. */
  public long getWrittenBytes() {
    return writtenBytes;
  }

  public Map<Long, SpilledTable> getTablesByPrefix() {
    return Collections.unmodifiableMap(tables);
  }

  /**
   * Precedes a spill of about {@code sizeBytes}.
   *
   * @throws TransactionException if the disk has too little space
   */
  public void startSpill(long sizeBytes) {
    file.checkDiskSpace(sizeBytes);
  }

  /** Returns the address of the lock at {@code position}, in the running spill. */
  public long createLockAddress(int position) {
    return lockIndex.createAddress(position);
  }

  /**
   * Returns a write at {@code position}, in the running spill, after moving {@code older} to where
   * the result refers to it.
   */
  public SpilledWrite createWrite(Change change, int position, @Nullable SpilledWrite older) {
    if (older != null) {
      byte[] encoded = older.encodeTo(ByteBuffer.allocate(older.getEncodedSize())).array();
      file.put(encodeAddress(OLDER_WRITE_MARKER, older.address()), encoded, policy);
    }
    byte[] value = change.value();
    writtenBytes += change.key().length + (value == null ? 0 : value.length);
    return new SpilledWrite(
        change.key(),
        value,
        writeIndex.createAddress(position),
        older == null ? SpillIndex.NONE : older.address());
  }

  /** Adds a key to the running spill. Ascending keys are the fastest. */
  public void putKey(byte[] key, SpilledKey record, int firstWritePosition) {
    file.put(key, record.encode(), policy);
    KeyBounds bounds = new KeyBounds(key, key);
    SpilledWrite write = record.newestWrite();
    SpilledTable added =
        new SpilledTable(
            bounds,
            write == null ? null : bounds,
            firstWritePosition,
            write == null || write.value() == null ? 0 : 1);
    if (pendingTable != null && getPrefix(pendingTable) != Keys.getTablePrefix(key)) {
      publishPendingTable();
    }
    pendingTable = pendingTable == null ? added : pendingTable.unite(added);
  }

  /** Adds a put that no transaction reads to the running spill. */
  public void putLogOnlyChange(Change change, int position) {
    byte[] key = change.key();
    byte[] value = Objects.requireNonNull(change.value());
    ByteBuffer encoded = ByteBuffer.allocate(Integer.BYTES + key.length + value.length);
    file.put(
        encodeAddress(LOG_ONLY_MARKER, writeIndex.createAddress(position)),
        encoded.putInt(key.length).put(key).put(value).array(),
        policy);
    writtenBytes += key.length + value.length;
  }

  /** Makes the running spill valid. It holds the locks and changes before the two positions. */
  public void finishSpill(int lockCount, int changeCount) {
    file.publish(policy);
    publishPendingTable();
    cachedKey = null;
    cachedRecord = null;
    writeIndex.finishSpill(changeCount);
    lockIndex.finishSpill(lockCount);
  }

  public void truncateLocks(int keptCount) {
    lockIndex.truncate(keptCount);
  }

  public void truncateChanges(int keptCount) {
    writeIndex.truncate(keptCount);
  }

  public boolean isLockValid(long lockAddress) {
    return lockIndex.isValid(lockAddress);
  }

  /** Returns the record of {@code key} if its lock is held. Any thread may call it. */
  public @Nullable SpilledKey findLock(byte[] key, DiskPolicy readerPolicy) {
    return filterValid(readRecord(key, readerPolicy));
  }

  /** Is {@link #findLock} for the transaction itself. */
  public @Nullable SpilledKey findOwnLock(byte[] key) {
    if (!Arrays.equals(key, cachedKey)) {
      cachedRecord = readRecord(key, policy);
      cachedKey = key;
    }
    return filterValid(cachedRecord);
  }

  /** Returns the newest write of {@code key} before {@code endPosition}, if any. */
  public @Nullable SpilledWrite findWrite(byte[] key, int endPosition) {
    SpilledTable table = tables.get(Keys.getTablePrefix(key));
    return table == null || table.firstWritePosition() >= endPosition
        ? null
        : findWrite(findOwnLock(key), endPosition);
  }

  /** Returns false if no key of [{@code from}, {@code to}) has a write before the position. */
  public boolean mayHaveWrite(byte[] from, byte[] to, int endPosition) {
    for (SpilledTable table : listTables(from, to)) {
      if (table.firstWritePosition() < endPosition
          && table.writtenKeys() != null
          && table.writtenKeys().overlaps(from, to)) {
        return true;
      }
    }
    return false;
  }

  /** Estimates the puts in [{@code from}, {@code to}), from the tables that are wholly in it. */
  public long estimatePutCount(byte[] from, byte[] to) {
    return listTables(from, to).stream()
        .filter(table ->
            table.writtenKeys() != null
                && Arrays.compareUnsigned(from, table.writtenKeys().first()) <= 0
                && Arrays.compareUnsigned(table.writtenKeys().last(), to) < 0)
        .mapToLong(SpilledTable::putCount)
        .sum();
  }

  /**
   * Passes each key's newest write before {@code endPosition}, in [{@code from}, {@code to}), to
   * {@code visitor} until it returns false.
   */
  public void scanWrites(
      byte[] from, byte[] to, boolean reverse, int endPosition, Predicate<SpilledWrite> visitor) {
    policy.requireDiskAccess();
    byte[] start = Arrays.compareUnsigned(from, FIRST_ROW_KEY) < 0 ? FIRST_ROW_KEY : from;
    if (Arrays.compareUnsigned(start, to) < 0) {
      file.scan(
          start,
          to,
          reverse,
          (key, encoded) -> {
            policy.checkInterrupt();
            SpilledWrite write =
                findWrite(filterValid(SpilledKey.decode(key, encoded)), endPosition);
            return write == null || visitor.test(write);
          });
    }
  }

  /** Passes the log-only changes in their original order, and then each key's last write. */
  public void forEachFinalChange(Consumer<Change> action) {
    file.scan(
        new byte[] {0, LOG_ONLY_MARKER},
        FIRST_ROW_KEY,
        false,
        (address, encoded) -> {
          if (writeIndex.isValid(ByteBuffer.wrap(address).getLong(2))) {
            int keyEnd = Integer.BYTES + ByteBuffer.wrap(encoded).getInt();
            action.accept(
                Change.put(
                    Arrays.copyOfRange(encoded, Integer.BYTES, keyEnd),
                    Arrays.copyOfRange(encoded, keyEnd, encoded.length)));
          }
          return true;
        });
    scanWrites(
        FIRST_ROW_KEY,
        END_KEY,
        false,
        Integer.MAX_VALUE,
        write -> {
          action.accept(write);
          return true;
        });
  }

  /** Deletes the files, which can take a second. */
  @Override
  public void close() {
    file.close();
  }

  private Collection<SpilledTable> listTables(byte[] from, byte[] to) {
    return Arrays.compareUnsigned(from, to) >= 0
        ? List.of()
        : tables.subMap(Keys.getTablePrefix(from), true, Keys.getTablePrefix(to), true).values();
  }

  private @Nullable SpilledKey readRecord(byte[] key, DiskPolicy readerPolicy) {
    SpilledTable table = tables.get(Keys.getTablePrefix(key));
    byte[] encoded =
        table != null && table.lockedKeys().contains(key) ? file.get(key, readerPolicy) : null;
    return encoded == null ? null : SpilledKey.decode(key, encoded);
  }

  private @Nullable SpilledKey filterValid(@Nullable SpilledKey record) {
    return record != null && lockIndex.isValid(record.lockAddress()) ? record : null;
  }

  private @Nullable SpilledWrite findWrite(@Nullable SpilledKey record, int endPosition) {
    SpilledWrite write = record == null ? null : record.newestWrite();
    while (write != null
        && (write.getPosition() >= endPosition || !writeIndex.isValid(write.address()))) {
      if (write.olderAddress() == SpillIndex.NONE) {
        return null;
      }
      policy.checkInterrupt();
      byte[] encoded = file.get(encodeAddress(OLDER_WRITE_MARKER, write.olderAddress()), policy);
      write = SpilledWrite.decode(write.key(), ByteBuffer.wrap(Objects.requireNonNull(encoded)));
    }
    return write;
  }

  private void publishPendingTable() {
    if (pendingTable != null) {
      tables.merge(getPrefix(pendingTable), pendingTable, SpilledTable::unite);
      pendingTable = null;
    }
  }

  private static long getPrefix(SpilledTable table) {
    return Keys.getTablePrefix(table.lockedKeys().first());
  }

  private static byte[] encodeAddress(byte marker, long address) {
    return ByteBuffer.allocate(2 + Long.BYTES).put((byte) 0).put(marker).putLong(address).array();
  }
}
