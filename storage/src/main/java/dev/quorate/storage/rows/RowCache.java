package dev.quorate.storage.rows;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * The newest values of recently written or read keys, off the heap. A hit takes no lock and about
 * two cache misses, where RocksDB's memtable, filters, index and block cost dozens. RocksDB's own
 * row cache sits below the memtable and is keyed by file, and a heap cache of rows that keep
 * changing feeds the collector; see journal/row-store.md.
 *
 * <p>It is a lossy hash index into a {@link CacheLog}. Batches are numbered. Invariant: an indexed
 * entry is its key's value in every visible snapshot from its batch number on, unless its table was
 * invalidated after that batch. The writer keeps this by updating the cache before a batch becomes
 * visible. An update replaces its entry in place where it fits, so it evicts nothing.
 */
final class RowCache implements AutoCloseable {
  // A bucket is one cache line: the last batch that wrote any of its keys, then its slots. A slot
  // is an address above a tag of the key's hash, or 0. Tags in a bucket are distinct.
  private static final int BUCKET_BYTES = 64;
  private static final int TAG_BITS = 12;
  private static final long TAG_MASK = (1 << TAG_BITS) - 1;
  private static final int LOG_BYTES_PER_BUCKET = 640;

  /** The bits of a hash above its tag. Tables that share a slot are invalidated together. */
  private static final int TABLE_SLOT_BITS = 12;

  static final int TABLE_SLOT_COUNT = 1 << TABLE_SLOT_BITS;

  private static final long TABLE_SLOT_MASK = ((1L << TABLE_SLOT_BITS) - 1) << TAG_BITS;

  /** Set in a bucket's first word by the one thread that may change its slots. */
  private static final long LOCK_BIT = Long.MIN_VALUE;

  /** The writer loads this many buckets before it locks the first, so that their misses overlap. */
  private static final int GROUP_SIZE = 64;

  /**
   * The logs for rows that were appended to their tables. Most are never read, so they must not
   * evict the others. A later miss moves a row to those.
   */
  private static final int APPENDED_LOG_COUNT = CacheLog.LOG_COUNT / 8;

  private static final VarHandle WORD = JAVA_LONG.varHandle();

  private final Arena arena = Arena.ofShared();
  private final long bucketCount;
  private final MemorySegment index;
  private final CacheLog entries;

  /** For each table slot, the last batch that wrote keys without updating their buckets. */
  private final AtomicLongArray lastInvalidations = new AtomicLongArray(TABLE_SLOT_COUNT);

  // Used by the writer alone.
  private final long[] groupHashes = new long[GROUP_SIZE];
  private final long[] groupAddresses = new long[GROUP_SIZE];
  private int groupNumber;

  /** Never read. Storing it keeps the compiler from removing the loads that prefetch. */
  long prefetchResult;

  RowCache(long capacityBytes) {
    bucketCount = Math.clamp(capacityBytes / (BUCKET_BYTES + LOG_BYTES_PER_BUCKET), 256, 1L << 31);
    index = arena.allocate(bucketCount * BUCKET_BYTES, BUCKET_BYTES);
    entries = new CacheLog(arena, bucketCount * LOG_BYTES_PER_BUCKET);
  }

  static long hashKey(byte[] key) {
    long hash = ByteStringCodec.hash(key) * 0x9E3779B97F4A7C15L;
    long tableSlot = getTableSlot(ByteStringCodec.readWord(key, 0));
    return ((hash ^ (hash >>> 32)) & ~TABLE_SLOT_MASK) | tableSlot << TAG_BITS;
  }

  /** Returns the slot of the table or index of a key that starts with {@code firstWord}. */
  static int getTableSlot(long firstWord) {
    long prefix = Keys.getTablePrefix(firstWord);
    return (int) ((prefix * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - TABLE_SLOT_BITS));
  }

  /** Returns the value of {@code key} as of {@code batchNumber}, or null if it is not cached. */
  byte @Nullable [] get(long hash, byte[] key, long batchNumber) {
    long address = findAddress(hash);
    return address == 0 ? null : entries.read(address, key, getLastInvalidation(hash), batchNumber);
  }

  /** Returns a batch number after which no visible batch has written the key. */
  long getLastWrite(long hash) {
    return Math.max(getLastBucketWrite(hash), getLastInvalidation(hash));
  }

  private long getLastInvalidation(long hash) {
    return lastInvalidations.get((int) ((hash & TABLE_SLOT_MASK) >>> TAG_BITS));
  }

  private long getLastBucketWrite(long hash) {
    return (long) WORD.getAcquire(index, getBucket(hash)) & ~LOCK_BIT;
  }

  /** Caches a value that was read as of {@code batchNumber}, unless it may have changed since. */
  void offer(long hash, byte[] key, byte[] value, long batchNumber) {
    long lastBucketWrite = getLastBucketWrite(hash);
    long lastWrite = Math.max(lastBucketWrite, getLastInvalidation(hash));
    if (lastWrite > batchNumber || !isCacheable(key, value)) {
      return;
    }
    int log = ThreadLocalRandom.current().nextInt(APPENDED_LOG_COUNT, CacheLog.LOG_COUNT);
    long address = entries.append(log, key, value, lastWrite);
    if (tryLock(hash, lastBucketWrite)) {
      storeAndUnlock(hash, address, lastBucketWrite);
    }
  }

  /** Records the writes of the newest batch. One thread calls this. */
  void update(RowBatch batch, long batchNumber) {
    for (StagedWrites.Segment segment : batch.stagedSegments) {
      if (batch.cachesStagedWrites) {
        segment.forEachBatch(
            segment.writeCount, GROUP_SIZE, group -> update(group.writes, batchNumber));
      } else {
        segment.tableSlots.stream().forEach(slot -> lastInvalidations.set(slot, batchNumber));
      }
    }
    if (batch.sortedFiles != null) {
      for (SortedFiles.TableRange range : batch.sortedFiles.rangesByPrefix.values()) {
        lastInvalidations.set(
            getTableSlot(ByteStringCodec.readWord(range.firstKey, 0)), batchNumber);
      }
    }
    BitSet uncachedSlots = batch.uncachedTableSlots;
    if (uncachedSlots == null) {
      update(batch.writes, batchNumber);
      return;
    }
    uncachedSlots.stream().forEach(slot -> lastInvalidations.set(slot, batchNumber));
    update(
        batch.writes.stream()
            .filter(write -> !uncachedSlots.get(getTableSlot(write.high)))
            .toList(),
        batchNumber);
  }

  void update(List<RowBatch.Write> writes, long batchNumber) {
    for (int start = 0; start < writes.size(); start += GROUP_SIZE) {
      List<RowBatch.Write> group =
          writes.subList(start, Math.min(start + GROUP_SIZE, writes.size()));
      groupNumber = (groupNumber + 1) & Integer.MAX_VALUE;
      prefetchGroup(group);
      for (int number = 0; number < group.size(); number++) {
        long hash = groupHashes[number];
        long address = storeEntry(group.get(number), groupAddresses[number], batchNumber);
        while (!tryLock(hash, getLastBucketWrite(hash))) {
          // A reader holds the lock for nanoseconds, unless it has lost its core.
          LockSupport.parkNanos(1);
        }
        storeAndUnlock(hash, address, batchNumber);
      }
    }
  }

  @Override
  public void close() {
    arena.close();
  }

  /** Sets the hashes, and the addresses of the keys' present entries, with overlapping misses. */
  private void prefetchGroup(List<RowBatch.Write> group) {
    for (int number = 0; number < group.size(); number++) {
      groupHashes[number] = hashKey(group.get(number).bytes);
    }
    long sum = 0;
    for (int number = 0; number < group.size(); number++) {
      sum += index.get(JAVA_LONG, getBucket(groupHashes[number]));
    }
    for (int number = 0; number < group.size(); number++) {
      groupAddresses[number] = findAddress(groupHashes[number]);
    }
    for (int number = 0; number < group.size(); number++) {
      sum += groupAddresses[number] == 0 ? 0 : entries.prefetchEntry(groupAddresses[number]);
    }
    prefetchResult = sum;
  }

  /** Returns the address of the written value, or 0. {@code oldAddress} may be of another key. */
  private long storeEntry(RowBatch.Write write, long oldAddress, long batchNumber) {
    byte[] value = write.value;
    if (value == null || !isCacheable(write.bytes, value)) {
      return 0;
    }
    if (oldAddress != 0 && entries.tryReplace(oldAddress, write.bytes, value, batchNumber)) {
      return oldAddress;
    }
    int log =
        write.isAppended
            ? groupNumber % APPENDED_LOG_COUNT
            : APPENDED_LOG_COUNT + groupNumber % (CacheLog.LOG_COUNT - APPENDED_LOG_COUNT);
    return entries.append(log, write.bytes, value, batchNumber);
  }

  /** Returns the address in the slot with this hash's tag, or 0. */
  private long findAddress(long hash) {
    long bucket = getBucket(hash);
    for (long offset = bucket + Long.BYTES; offset < bucket + BUCKET_BYTES; offset += Long.BYTES) {
      long slot = (long) WORD.getAcquire(index, offset);
      if (hasTag(slot, hash)) {
        return slot >>> TAG_BITS;
      }
    }
    return 0;
  }

  /** Empty values are index entries, which are scanned rather than looked up. */
  private static boolean isCacheable(byte[] key, byte[] value) {
    return value.length > 0 && key.length + value.length <= CacheLog.MAX_ROW_BYTES;
  }

  /** Fails if the bucket is locked, or if a batch after {@code lastWrite} has written to it. */
  private boolean tryLock(long hash, long lastWrite) {
    return WORD.compareAndSet(index, getBucket(hash), lastWrite, lastWrite | LOCK_BIT);
  }

  /** Points the hash's slot at {@code address}, or clears it if {@code address} is 0. */
  private void storeAndUnlock(long hash, long address, long lastWrite) {
    long offset = findSlot(hash);
    if (address != 0) {
      WORD.setRelease(index, offset, address << TAG_BITS | (hash & TAG_MASK));
    } else if (hasTag(index.get(JAVA_LONG, offset), hash)) {
      WORD.setRelease(index, offset, 0L);
    }
    WORD.setRelease(index, getBucket(hash), lastWrite);
  }

  /** Returns the offset of the slot with this hash's tag, or else of the bucket's oldest slot. */
  private long findSlot(long hash) {
    long bucket = getBucket(hash);
    long oldestOffset = 0;
    long oldestDistance = Long.MAX_VALUE;
    for (long offset = bucket + Long.BYTES; offset < bucket + BUCKET_BYTES; offset += Long.BYTES) {
      long slot = index.get(JAVA_LONG, offset);
      if (hasTag(slot, hash)) {
        return offset;
      }
      long distance = slot == 0 ? Long.MIN_VALUE : entries.getDistanceFromTail(slot >>> TAG_BITS);
      if (distance < oldestDistance) {
        oldestDistance = distance;
        oldestOffset = offset;
      }
    }
    return oldestOffset;
  }

  private static boolean hasTag(long slot, long hash) {
    return slot != 0 && ((slot ^ hash) & TAG_MASK) == 0;
  }

  private long getBucket(long hash) {
    return (((hash >>> 32) * bucketCount) >>> 32) * BUCKET_BYTES;
  }
}
