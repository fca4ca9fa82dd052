package dev.quorate.transaction.versions;

import dev.quorate.replication.EventStatus;
import dev.quorate.transaction.TermLog;
import dev.quorate.transaction.TransactionException;
import dev.quorate.transaction.TransactionException.Reason;
import dev.quorate.transaction.apply.Change;
import dev.quorate.transaction.apply.LoggedChanges;
import dev.quorate.transaction.apply.Payload;
import dev.quorate.transaction.control.MemoryAccount;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The changes of one transaction: their undo, their visibility to its reads, and their logging. */
public final class WriteSet {
  /** Fewer changes do not affect a plan. */
  private static final int SAMPLE_SIZE = 512;

  private static final double GOLDEN_RATIO = (1 + Math.sqrt(5)) / 2;

  private static final int MAX_VALUE_BYTES = 64 << 20;

  /** A commit reaches RocksDB as one write batch, which this keeps under 2 GiB. */
  private static final long MAX_ENCODED_BYTES = 1536 << 20;

  private static final int EVENT_TARGET_BYTES = 256 << 10;

  /** The objects of one write, here and in the applier. */
  private static final long WRITE_OVERHEAD_BYTES = 96;

  public final Commit commit;

  private final List<Change> changes;
  private final TermLog log;
  private final MemoryAccount memory;
  private final LoggedChanges logged = new LoggedChanges();
  private boolean hasLoggedEvent;
  private long encodedBytes;

  /** Snapshot reads see the changes before this index. */
  private int exposedCount;

  /** The written keys in order, for scans. It is built on demand, up to {@link #indexedCount}. */
  private @Nullable TreeMap<byte[], RowEntry> index;

  private int indexedCount;

  public WriteSet(long transactionId, TermLog log, MemoryAccount memory) {
    commit = new Commit(transactionId);
    changes = commit.changes;
    this.log = log;
    this.memory = memory;
  }

  public int size() {
    return changes.size();
  }

  /** Estimates the keys in [{@code from}, {@code to}) that have been written, from a sample. */
  public long estimateKeyCount(byte[] from, byte[] to) {
    if (exposedCount < SAMPLE_SIZE) {
      return 0;
    }
    int matchCount = 0;
    for (int sample = 0; sample < SAMPLE_SIZE; sample++) {
      // A fixed stride could select the entries of one index alone.
      int position = (int) (sample * GOLDEN_RATIO % 1 * exposedCount);
      if (changes.get(position) instanceof Version version
          && version.value() != null
          && Arrays.compareUnsigned(version.key(), from) >= 0
          && Arrays.compareUnsigned(version.key(), to) < 0) {
        matchCount++;
      }
    }
    return (long) matchCount * exposedCount / SAMPLE_SIZE;
  }

  public boolean hasLoggedEvent() {
    return hasLoggedEvent;
  }

  public static void checkRowSize(byte[] key, byte[] value) {
    if ((long) value.length + key.length > MAX_VALUE_BYTES) {
      throw new TransactionException(
          Reason.TOO_LARGE,
          "row size %d exceeds the limit of %d bytes".formatted(value.length, MAX_VALUE_BYTES));
    }
  }

  public void write(RowEntry entry, long changedMask, byte @Nullable [] value) {
    if (value != null) {
      checkRowSize(entry.key.bytes, value);
    }
    if (encodedBytes > MAX_ENCODED_BYTES) {
      throw new TransactionException(
          Reason.TOO_LARGE,
          "the writes of this transaction exceed the limit of %d MiB; commit in smaller batches"
              .formatted(MAX_ENCODED_BYTES >> 20));
    }
    if (!changes.isEmpty() && changes.getLast() instanceof Version last && last.isMove) {
      last.movedKey = entry.key.bytes;
    }
    add(entry.push(commit, changedMask, value));
  }

  /** Marks the last change, a deletion, as that of a row whose key changes. */
  public void markLastAsMove() {
    ((Version) changes.getLast()).isMove = true;
  }

  public void add(Change change) {
    changes.add(change);
    memory.add(getHeapSize(change));
    encodedBytes += Payload.getEncodedSize(change);
  }

  public void expose() {
    exposedCount = changes.size();
  }

  public int getExposedCount() {
    return exposedCount;
  }

  /** Lets snapshot reads see only the changes before {@code endIndex}. */
  public void exposeUpTo(int endIndex) {
    exposedCount = Math.min(endIndex, changes.size());
  }

  public boolean isOwn(@Nullable Version version) {
    return version != null && version.commit.equals(commit);
  }

  public boolean hasWritten(@Nullable RowEntry entry) {
    return entry != null && isOwn(entry.newest);
  }

  /** Returns this transaction's newest version of the entry that snapshot reads see, if any. */
  public @Nullable Version findExposed(RowEntry entry) {
    return findBefore(entry, exposedCount);
  }

  /** Returns the exposed versions in [{@code from}, {@code to}), as they are now. */
  public Overlay createOverlay(byte[] from, byte[] to, boolean reverse) {
    if (exposedCount == 0 || Arrays.compareUnsigned(from, to) >= 0) {
      return Overlay.EMPTY;
    }
    NavigableMap<byte[], RowEntry> ascending = updateIndex().subMap(from, true, to, false);
    if (ascending.isEmpty()) {
      return Overlay.EMPTY;
    }
    NavigableMap<byte[], RowEntry> range = reverse ? ascending.descendingMap() : ascending;
    int visibleCount = exposedCount;
    // An iterator would fail when another scan extends the index.
    return new Overlay() {
      private Map.@Nullable Entry<byte[], RowEntry> position = range.firstEntry();

      @Override
      public @Nullable Version next() {
        Version version = null;
        while (version == null && position != null) {
          version = findBefore(position.getValue(), visibleCount);
          position = range.higherEntry(position.getKey());
        }
        return version;
      }
    };
  }

  /** Undoes all but the first {@code keptCount} changes, in the log too. */
  public void truncate(int keptCount) {
    undo(keptCount);
    if (logged.getCount() > keptCount) {
      logged.truncate(keptCount);
      log.append(commit.transactionId, EventStatus.ACTIVE, Payload.encodeRollback(keptCount));
    }
  }

  /** Undoes all but the first {@code keptCount} changes, in memory alone. */
  public void undo(int keptCount) {
    while (changes.size() > keptCount) {
      Change change = changes.removeLast();
      memory.add(-getHeapSize(change));
      encodedBytes -= Payload.getEncodedSize(change);
      if (change instanceof Version version) {
        version.entry.pop(version);
        if (index != null && !hasWritten(version.entry)) {
          index.remove(version.key());
        }
      }
    }
    exposedCount = Math.min(exposedCount, keptCount);
    indexedCount = Math.min(indexedCount, keptCount);
  }

  public boolean hasUnloggedChanges() {
    return logged.getCount() < changes.size();
  }

  /** Returns the next of the unlogged changes as one payload of bounded size. */
  public byte[] encodeEvent() {
    int end = logged.getCount();
    for (int sizeBytes = 0; end < changes.size() && sizeBytes < EVENT_TARGET_BYTES; end++) {
      sizeBytes += Payload.getEncodedSize(changes.get(end));
    }
    return Payload.encodeChanges(changes.subList(logged.getCount(), end));
  }

  /** Logs the last result of {@link #encodeEvent}, which may have been compressed. */
  public void logEvent(byte[] payload) {
    logged.add(ByteBuffer.wrap(payload));
    hasLoggedEvent = true;
    log.append(commit.transactionId, EventStatus.ACTIVE, payload);
  }

  public byte[] encodeCommitRecord(long commitMicros) {
    return Payload.encodeCommit(
        Payload.COMMIT, logged, changes.subList(logged.getCount(), changes.size()), commitMicros);
  }

  private @Nullable Version findBefore(RowEntry entry, int endIndex) {
    for (Version version = entry.newest; version != null && isOwn(version); ) {
      if (version.index < endIndex) {
        return version;
      }
      version = version.older;
    }
    return null;
  }

  private NavigableMap<byte[], RowEntry> updateIndex() {
    if (index == null) {
      index = new TreeMap<>(Arrays::compareUnsigned);
    }
    for (; indexedCount < exposedCount; indexedCount++) {
      if (changes.get(indexedCount) instanceof Version version) {
        index.put(version.key(), version.entry);
      }
    }
    return index;
  }

  /** The encoded size stands for the applier's copy. */
  private static long getHeapSize(Change change) {
    byte[] value = change.value();
    byte[] oldValue = change instanceof Version version ? version.oldValue : null;
    return WRITE_OVERHEAD_BYTES
        + (value == null ? 0 : value.length)
        + (oldValue == null ? 0 : oldValue.length)
        + Payload.getEncodedSize(change);
  }
}
