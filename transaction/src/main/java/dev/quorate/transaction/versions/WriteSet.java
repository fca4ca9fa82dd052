package dev.quorate.transaction.versions;

import dev.quorate.replication.EventStatus;
import dev.quorate.transaction.ReservedKeys;
import dev.quorate.transaction.SchemaOperations;
import dev.quorate.transaction.TermLog;
import dev.quorate.transaction.TransactionException;
import dev.quorate.transaction.TransactionException.Reason;
import dev.quorate.transaction.apply.Change;
import dev.quorate.transaction.apply.LoggedChanges;
import dev.quorate.transaction.apply.Payload;
import dev.quorate.transaction.control.MemoryAccount;
import dev.quorate.transaction.spill.SpillOffsets;
import dev.quorate.transaction.spill.SpilledKeys;
import dev.quorate.transaction.spill.SpilledWrite;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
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

  public static final int EVENT_TARGET_BYTES = 256 << 10;

  /** The objects of one write, here and in the applier. */
  private static final long WRITE_OVERHEAD_BYTES = 96;

  public final Commit commit;

  private final List<Change> changes;
  private final TermLog log;
  private final MemoryAccount memory;
  private final SpilledCommits spilledCommits;
  private final LoggedChanges logged = new LoggedChanges();
  private boolean hasLoggedEvent;
  private long encodedBytes;

  /** Snapshot reads see the changes before this index. */
  private int exposedCount;

  /** The written keys in order, for scans. It is built on demand, up to {@link #indexedCount}. */
  private @Nullable TreeMap<byte[], RowEntry> index;

  private int indexedCount;

  /** Null until the transaction spills. From then on, nothing is logged before its commit. */
  private @Nullable SpilledKeys spilled;

  /** Maps positions to {@link #changes}. */
  private SpillOffsets offsets = SpillOffsets.NONE;

  private int spillCount;

  /** The deletion of a row that the next write stores under another key. */
  private @Nullable Version unfinishedMove;

  /** Null until a spill or {@link #takeWrittenPrefixes}. */
  private @Nullable WrittenTables writtenTables;

  /** How many of the logged changes came from disk, or -1 while the spilled ones are unlogged. */
  private int loggedSpilledCount;

  public WriteSet(long transactionId, TermLog log, MemoryAccount memory, RowTable rows) {
    spilledCommits = rows.spilledCommits;
    commit = new Commit(transactionId);
    changes = commit.changes;
    this.log = log;
    this.memory = memory;
  }

  /** Returns the position of the next change. */
  public int size() {
    return offsets.toPosition(changes.size());
  }

  /** Estimates the keys in [{@code from}, {@code to}) that have been written, from a sample. */
  public long estimateKeyCount(byte[] from, byte[] to) {
    long spilledCount =
        spilled == null || exposedCount == 0 ? 0 : spilled.estimatePutCount(from, to);
    int residentCount = offsets.toListIndex(exposedCount);
    if (residentCount < SAMPLE_SIZE) {
      return spilledCount;
    }
    int matchCount = 0;
    for (int sample = 0; sample < SAMPLE_SIZE; sample++) {
      // A fixed stride could select the entries of one index alone.
      int position = (int) (sample * GOLDEN_RATIO % 1 * residentCount);
      if (changes.get(position) instanceof Version version
          && version.value() != null
          && Arrays.compareUnsigned(version.key(), from) >= 0
          && Arrays.compareUnsigned(version.key(), to) < 0) {
        matchCount++;
      }
    }
    return spilledCount + (long) matchCount * residentCount / SAMPLE_SIZE;
  }

  public boolean hasLoggedEvent() {
    return hasLoggedEvent;
  }

  public static void checkRowSize(int keyLength, int valueLength) {
    if ((long) valueLength + keyLength > MAX_VALUE_BYTES) {
      throw new TransactionException(
          Reason.TOO_LARGE,
          "row size %d exceeds the limit of %d bytes".formatted(valueLength, MAX_VALUE_BYTES));
    }
  }

  public void write(RowEntry entry, long changedMask, byte @Nullable [] value) {
    if (value != null) {
      checkRowSize(entry.key.bytes.length, value.length);
    }
    if (encodedBytes > MAX_ENCODED_BYTES) {
      throw new TransactionException(
          Reason.TOO_LARGE,
          "the writes of this transaction exceed the limit of %d MiB; commit in smaller batches"
              .formatted(MAX_ENCODED_BYTES >> 20));
    }
    if (unfinishedMove != null) {
      finishMove(unfinishedMove, entry.key.bytes);
    }
    add(entry.push(commit, size(), changedMask, value, spilledCommits));
  }

  /** Marks the last change, a deletion, as that of a row whose key changes. */
  public void markLastAsMove() {
    unfinishedMove = (Version) changes.getLast();
  }

  private void finishMove(Version deletion, byte[] newKey) {
    unfinishedMove = null;
    deletion.movedKey = newKey;
    if (commit.moves == null) {
      commit.moves = new MoveLog.Moves();
    }
    commit.moves.addMove(deletion.key(), newKey, deletion.index);
  }

  public void add(Change change) {
    changes.add(change);
    memory.add(getHeapSize(change));
    encodedBytes += Payload.getEncodedSize(change);
  }

  /** See {@link SchemaOperations#takeWrittenPrefixes}. */
  public List<byte[]> takeWrittenPrefixes() {
    return updateWrittenTables().takePrefixes();
  }

  /** Each spill calls it, so the changes that it has yet to record are on the heap. */
  private WrittenTables updateWrittenTables() {
    if (writtenTables == null) {
      writtenTables = new WrittenTables();
    }
    int startIndex = offsets.toListIndex(writtenTables.getEndPosition());
    writtenTables.recordChanges(changes.subList(startIndex, changes.size()));
    return writtenTables;
  }

  public void expose() {
    exposedCount = size();
  }

  public int getExposedCount() {
    return exposedCount;
  }

  /** Lets snapshot reads see only the changes before {@code endIndex}. */
  public void exposeUpTo(int endIndex) {
    exposedCount = Math.min(endIndex, size());
  }

  public boolean isOwn(@Nullable Version version) {
    return version != null && version.commit.equals(commit);
  }

  /** Returns whether the key of {@code entry} has been written. A spill keeps reserved entries. */
  public boolean hasWritten(@Nullable RowEntry entry) {
    return entry != null && findNewest(entry.key.bytes, entry) != null;
  }

  /** Returns this transaction's newest write of {@code key}, whose {@code entry} is looked up. */
  public @Nullable Change findNewest(byte[] key, @Nullable RowEntry entry) {
    return findBefore(key, entry, Integer.MAX_VALUE);
  }

  /** Returns the position of {@link #findNewest}, or -1 if there is no such write. */
  public int findNewestPosition(byte[] key, @Nullable RowEntry entry) {
    return switch (findNewest(key, entry)) {
      case Version version -> version.index;
      case SpilledWrite write -> write.getPosition();
      case null, default -> -1;
    };
  }

  /** Returns this transaction's newest write of {@code key} that snapshot reads see, if any. */
  public @Nullable Change findExposed(byte[] key, @Nullable RowEntry entry) {
    return findBefore(key, entry, exposedCount);
  }

  /** Returns the exposed versions in [{@code from}, {@code to}), as they are now. */
  public Overlay createOverlay(byte[] from, byte[] to, boolean reverse) {
    if (exposedCount == 0 || Arrays.compareUnsigned(from, to) >= 0) {
      return Overlay.EMPTY;
    }
    boolean mayHaveWrite =
        !updateIndex(exposedCount).subMap(from, true, to, false).isEmpty()
            || (spilled != null && spilled.mayHaveWrite(from, to, exposedCount));
    return mayHaveWrite
        ? new OwnWritesOverlay(this, from, to, reverse, exposedCount)
        : Overlay.EMPTY;
  }

  /** Undoes all but the first {@code keptCount} changes, in the log too. */
  public void truncate(int keptCount) {
    undo(keptCount);
    truncateLog(keptCount);
  }

  private void truncateLog(int keptCount) {
    if (logged.getCount() > keptCount) {
      logged.truncate(keptCount);
      log.append(commit.transactionId, EventStatus.ACTIVE, Payload.encodeRollback(keptCount));
    }
  }

  /** Undoes all but the first {@code keptCount} changes, in memory alone. */
  public void undo(int keptCount) {
    if (unfinishedMove != null && unfinishedMove.index >= keptCount) {
      unfinishedMove = null;
    }
    if (commit.moves != null) {
      commit.moves.truncate(keptCount);
    }
    if (spilled != null) {
      spilled.truncateChanges(keptCount);
      offsets = offsets.truncate(keptCount);
    }
    if (writtenTables != null) {
      writtenTables.truncate(keptCount);
    }
    while (size() > keptCount) {
      release(changes.removeLast());
    }
    exposedCount = Math.min(exposedCount, keptCount);
    indexedCount = Math.min(indexedCount, changes.size());
  }

  /** Removes {@code change}, which must be its key's newest, from everything but the list. */
  private void release(Change change) {
    memory.add(-getHeapSize(change));
    encodedBytes -= Payload.getEncodedSize(change);
    if (change instanceof Version version) {
      version.entry.pop(version);
      if (index != null && !isOwn(version.entry.newest)) {
        index.remove(version.key());
      }
    }
  }

  /** Withdraws the logged changes, since the commit will log all from {@code keys}. */
  public void startSpilling(SpilledKeys keys) {
    truncateLog(0);
    spilled = keys;
    loggedSpilledCount = -1;
  }

  public @Nullable SpilledKeys getSpilledKeys() {
    return spilled;
  }

  int getSpillCount() {
    return spillCount;
  }

  /**
   * Adds the versions of a locked {@code entry} to the running spill, and returns the key's newest
   * write. Only a restored lock can have earlier writes on disk.
   */
  public @Nullable SpilledWrite spillVersions(RowEntry entry, boolean isRestored) {
    SpilledKeys keys = Objects.requireNonNull(spilled);
    SpilledWrite write = isRestored ? keys.findWrite(entry.key.bytes, Integer.MAX_VALUE) : null;
    for (Version version = findOldestOwn(entry); version != null; version = version.newer) {
      write = keys.createWrite(version, version.index, write);
    }
    return write;
  }

  /**
   * Returns the position of the first write of {@code entry} since the last spill, or the maximum.
   */
  public int findFirstResidentPosition(RowEntry entry) {
    Version oldest = findOldestOwn(entry);
    return oldest == null ? Integer.MAX_VALUE : oldest.index;
  }

  private @Nullable Version findOldestOwn(RowEntry entry) {
    Version oldest = null;
    for (Version version = entry.newest;
        version != null && isOwn(version);
        version = version.older) {
      oldest = version;
    }
    return oldest;
  }

  /** Adds the puts that have no version to the running spill. */
  public void spillLogOnlyChanges() {
    for (int listIndex = offsets.toListIndex(offsets.getEnd());
        listIndex < changes.size();
        listIndex++) {
      Change change = changes.get(listIndex);
      if (!(change instanceof Version) && isSpillable(change)) {
        Objects.requireNonNull(spilled).putLogOnlyChange(change, offsets.toPosition(listIndex));
      }
    }
  }

  /** Follows a complete spill. */
  public void removeSpilledChanges() {
    updateWrittenTables();
    index = null;
    indexedCount = 0;
    for (Change change : changes.reversed()) {
      if (isSpillable(change)) {
        release(change);
      }
    }
    offsets = offsets.removeSpilled(changes, change -> !isSpillable(change));
    spillCount++;
  }

  /** The applier treats range deletions and the versions of reserved keys specially. */
  private static boolean isSpillable(Change change) {
    return change instanceof Version
        ? !ReservedKeys.isReserved(change.key())
        : change.kind() == Change.Kind.PUT;
  }

  /** Lets {@link #logEvent} continue with the changes on the heap. */
  public void finishLoggingSpilledChanges() {
    loggedSpilledCount = logged.getCount();
    commit.spilledTables = Objects.requireNonNull(spilled).getTablesByPrefix();
  }

  /** Returns the index in {@link #changes} of the first unlogged change. */
  private int getUnloggedIndex() {
    return logged.getCount() - loggedSpilledCount;
  }

  public boolean hasUnloggedChanges() {
    return loggedSpilledCount >= 0 && getUnloggedIndex() < changes.size();
  }

  /** Returns the next of the unlogged changes as one payload of bounded size. */
  public byte[] encodeEvent() {
    int end = getUnloggedIndex();
    for (int sizeBytes = 0; end < changes.size() && sizeBytes < EVENT_TARGET_BYTES; end++) {
      sizeBytes += Payload.getEncodedSize(changes.get(end));
    }
    return Payload.encodeChanges(changes.subList(getUnloggedIndex(), end));
  }

  /** Logs spilled changes, or the last result of {@link #encodeEvent}, compressed or not. */
  public void logEvent(byte[] payload) {
    logged.add(ByteBuffer.wrap(payload));
    hasLoggedEvent = true;
    log.append(commit.transactionId, EventStatus.ACTIVE, payload);
  }

  public byte[] encodeCommitRecord(long commitMicros) {
    return Payload.encodeCommit(
        Payload.COMMIT, logged, changes.subList(getUnloggedIndex(), changes.size()), commitMicros);
  }

  private @Nullable Change findBefore(byte[] key, @Nullable RowEntry entry, int endIndex) {
    Version version = entry == null ? null : findResidentBefore(entry, endIndex);
    return version != null || spilled == null ? version : spilled.findWrite(key, endIndex);
  }

  /** Returns the first version on the heap, in scan order, that is before {@code endIndex}. */
  @Nullable Version findFirstResident(byte[] from, byte[] to, boolean reverse, int endIndex) {
    // An iterator would fail when another scan extends the index.
    NavigableMap<byte[], RowEntry> keys = updateIndex(endIndex);
    Map.Entry<byte[], RowEntry> candidate = reverse ? keys.lowerEntry(to) : keys.ceilingEntry(from);
    while (candidate != null
        && (reverse
            ? Arrays.compareUnsigned(candidate.getKey(), from) >= 0
            : Arrays.compareUnsigned(candidate.getKey(), to) < 0)) {
      Version version = findResidentBefore(candidate.getValue(), endIndex);
      if (version != null) {
        return version;
      }
      candidate =
          reverse ? keys.lowerEntry(candidate.getKey()) : keys.higherEntry(candidate.getKey());
    }
    return null;
  }

  private @Nullable Version findResidentBefore(RowEntry entry, int endIndex) {
    for (Version version = entry.newest; version != null && isOwn(version); ) {
      if (version.index < endIndex) {
        return version;
      }
      version = version.older;
    }
    return null;
  }

  /** The cursors of several forks may all find that a spill has dropped the index. */
  private synchronized NavigableMap<byte[], RowEntry> updateIndex(int endIndex) {
    if (index == null) {
      index = new TreeMap<>(Arrays::compareUnsigned);
    }
    for (int end = Math.min(offsets.toListIndex(endIndex), changes.size());
        indexedCount < end;
        indexedCount++) {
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
