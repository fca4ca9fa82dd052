package dev.quorate.storage.rows;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps all rows under a key prefix, such as the items of an order, in one entry of the {@link
 * RowCache}. The entry answers scans of the prefix, and lookups of its absent keys, which otherwise
 * search every level of RocksDB. See journal/prefix-cache.md.
 *
 * <p>A {@link PrefixFamily} starts after many scans, and ends when it has used up its credit.
 * Invariant: every batch after its first updates the entries that it affects, or removes the
 * family, before that batch becomes visible.
 */
final class PrefixCache {
  private static final int MAX_FAMILY_COUNT = 32;
  private static final int CANDIDATE_BITS = 10;

  /** The scans after which a family starts. */
  static final int MIN_SCAN_COUNT = 4_096;

  /** A family may lose the time to read about a quarter of what the cache holds. */
  private static final int CACHE_BYTES_PER_CREDIT = 256;

  /** After it has, this many more scans for each credit precede another attempt. */
  private static final int BACKOFF_SCANS_PER_CREDIT = 2;

  /** Ends a load that would wait for the disk. */
  private static final class LoadRefusedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    LoadRefusedException() {
      super(null, null, false, false);
    }
  }

  private static final DiskPolicy LOAD_POLICY =
      new DiskPolicy() {
        @Override
        public boolean mayReadDisk() {
          return false;
        }

        @Override
        public void requireDiskAccess() {
          throw new LoadRefusedException();
        }

        @Override
        public boolean tryChargeResidentRead() {
          return true;
        }
      };

  private final RowCache cache;
  private final long maxCredit;

  /** By a hash of the section and the prefix length. A collision only starts a family sooner. */
  private final AtomicLongArray scanCounts = new AtomicLongArray(1 << CANDIDATE_BITS);

  private final ReentrantLock lock = new ReentrantLock();

  /** At most one for each section. It is replaced under the lock. */
  private volatile PrefixFamily[] families = {};

  // Guarded by the lock.
  private long lastBatchNumber;
  private int lastFamilyId;

  PrefixCache(RowCache cache, long cacheBytes) {
    this.cache = cache;
    maxCredit = cacheBytes / CACHE_BYTES_PER_CREDIT;
  }

  int getFamilyCount() {
    return families.length;
  }

  /** Returns the cached rows of a prefix of {@code key}, or null. */
  @Nullable PrefixRows findRowsAround(byte[] key, long batchNumber) {
    PrefixFamily family = findFamily(ByteStringCodec.readWord(key, 0));
    return family == null || key.length < family.prefixLength
        ? null
        : findRowsForReader(family, key, batchNumber);
  }

  /** Returns the rows in [{@code from}, {@code to}), or null if the caller must scan them. */
  @Nullable PrefixRows findOrLoadRows(
      RowSnapshot snapshot, long batchNumber, byte[] from, byte[] to) {
    if (from.length < PrefixFamily.SECTION_BYTES
        || !Arrays.equals(to, Keys.findPrefixEnd(from, from.length))) {
      return null;
    }
    PrefixFamily family = findFamily(ByteStringCodec.readWord(from, 0));
    if (family == null) {
      countScan(snapshot, from);
      return null;
    }
    if (family.prefixLength != from.length || batchNumber < family.firstBatchNumber) {
      return null;
    }
    PrefixRows rows = findRowsForReader(family, from, batchNumber);
    if (rows == null && family.hasCredit() && snapshot.getWideRows().getWidth(from) == 0) {
      rows = loadRows(family, snapshot, batchNumber, from, to);
      family.recordCost(rows == null ? PrefixFamily.SEEK_COST : 0);
    }
    return rows;
  }

  /** Records the writes of the newest batch, which is sorted. One thread calls this. */
  void update(RowBatch batch, long batchNumber) {
    lock.lock();
    try {
      lastBatchNumber = batchNumber;
      for (PrefixFamily family : families) {
        if (!family.hasCredit()) {
          scanCounts.set(
              getCandidateIndex(family.section, family.prefixLength),
              -BACKOFF_SCANS_PER_CREDIT * maxCredit);
          removeFamily(family);
        } else if (batch.mayChangeTableIndirectly(family.section >>> Byte.SIZE)) {
          removeFamily(family);
        }
      }
      if (families.length > 0) {
        cache.update(createEntryWrites(batch.writes, batchNumber), batchNumber);
      }
    } finally {
      lock.unlock();
    }
  }

  /** A prefix without an entry gets a deletion, which keeps a reader from adding an older state. */
  private List<RowBatch.Write> createEntryWrites(List<RowBatch.Write> writes, long batchNumber) {
    List<RowBatch.Write> entryWrites = new ArrayList<>();
    for (int index = 0; index < writes.size(); ) {
      RowBatch.Write first = writes.get(index);
      PrefixFamily family = findFamily(first.high);
      if (family == null || first.bytes.length < family.prefixLength) {
        index++;
        continue;
      }
      PrefixRows rows = findRows(family, first.bytes, batchNumber);
      for (;
          index < writes.size()
              && Keys.haveSamePrefix(first.bytes, writes.get(index).bytes, family.prefixLength);
          index++) {
        if (rows != null) {
          rows.setValue(writes.get(index).bytes, writes.get(index).value);
          rows = rows.isTooLarge() ? null : rows;
        }
      }
      family.recordCost(rows == null ? 1 : 2 + rows.getRowCount() / 4);
      entryWrites.add(
          new RowBatch.Write(
              family.createEntryKey(first.bytes), rows == null ? null : rows.tryEncode()));
    }
    return entryWrites;
  }

  private @Nullable PrefixFamily findFamily(long firstWord) {
    long section = PrefixFamily.getSection(firstWord);
    for (PrefixFamily family : families) {
      if (family.section == section) {
        return family;
      }
    }
    return null;
  }

  private @Nullable PrefixRows findRowsForReader(
      PrefixFamily family, byte[] key, long batchNumber) {
    PrefixRows rows =
        batchNumber < family.firstBatchNumber ? null : findRows(family, key, batchNumber);
    if (rows != null) {
      family.recordHit();
    }
    return rows;
  }

  private @Nullable PrefixRows findRows(PrefixFamily family, byte[] key, long batchNumber) {
    byte[] entryKey = family.createEntryKey(key);
    byte[] encoded = cache.get(RowCache.hashKey(entryKey), entryKey, batchNumber);
    return encoded == null ? null : PrefixRows.decode(key, family.prefixLength, encoded);
  }

  /**
   * Reads and caches the rows of {@code prefix}, and of the uncached prefixes that directly follow.
   * Returns the former, or null if they are too large or need the disk.
   */
  private @Nullable PrefixRows loadRows(
      PrefixFamily family,
      RowSnapshot snapshot,
      long batchNumber,
      byte[] prefix,
      byte[] prefixEnd) {
    int length = prefix.length;
    int readAheadCount = length > PrefixFamily.SECTION_BYTES ? family.startLoad() : 0;
    // Only the last byte varies, which bounds the tombstones in the range.
    byte[] end = readAheadCount == 0 ? null : Keys.findPrefixEnd(prefix, length - 1);
    PrefixRows requested = null;
    int rowCount = 0;
    try (RowIterator iterator =
        snapshot.iterate(prefix, end == null ? prefixEnd : end, false, LOAD_POLICY, true)) {
      boolean hasRow = iterator.next();
      for (byte[] key = prefix; ; key = iterator.getKey()) {
        PrefixRows rows = new PrefixRows(length);
        while (hasRow && Keys.haveSamePrefix(key, iterator.getKey(), length)) {
          rowCount++;
          rows.setValue(iterator.getKey(), iterator.getValue());
          if (rows.isTooLarge()) {
            return requested;
          }
          hasRow = iterator.next();
        }
        requested = requested == null ? rows : requested;
        if (!offerRows(family, key, rows, batchNumber)
            || !hasRow
            || rowCount - requested.getRowCount() >= readAheadCount) {
          return requested;
        }
      }
    } catch (LoadRefusedException _) {
      return requested;
    } finally {
      family.recordCost(rowCount - (requested == null ? 0 : requested.getRowCount()));
    }
  }

  /** Returns false if the prefix of {@code key} has an entry already. */
  private boolean offerRows(PrefixFamily family, byte[] key, PrefixRows rows, long batchNumber) {
    byte[] entryKey = family.createEntryKey(key);
    long hash = RowCache.hashKey(entryKey);
    byte[] encoded = rows.tryEncode();
    if (encoded == null || cache.get(hash, entryKey, Long.MAX_VALUE) != null) {
      return false;
    }
    cache.offer(hash, entryKey, encoded, batchNumber);
    return true;
  }

  private void countScan(RowSnapshot snapshot, byte[] prefix) {
    // In a store of that size, few scans would find an entry.
    if (ThreadLocalRandom.current().nextInt(PrefixFamily.SAMPLING_INTERVAL) != 0
        || snapshot.getLayers().base().exceedsBlockCache) {
      return;
    }
    long firstWord = ByteStringCodec.readWord(prefix, 0);
    int index = getCandidateIndex(PrefixFamily.getSection(firstWord), prefix.length);
    // A reader must not wait for the writer.
    if (scanCounts.addAndGet(index, PrefixFamily.SAMPLING_INTERVAL) >= MIN_SCAN_COUNT
        && lock.tryLock()) {
      try {
        scanCounts.set(index, 0);
        if (families.length < MAX_FAMILY_COUNT && findFamily(firstWord) == null) {
          PrefixFamily added = new PrefixFamily(++lastFamilyId, prefix, lastBatchNumber, maxCredit);
          families =
              Stream.concat(Stream.of(families), Stream.of(added)).toArray(PrefixFamily[]::new);
        }
      } finally {
        lock.unlock();
      }
    }
  }

  private void removeFamily(PrefixFamily removed) {
    families =
        Stream.of(families).filter(family -> !family.equals(removed)).toArray(PrefixFamily[]::new);
  }

  private static int getCandidateIndex(long section, int prefixLength) {
    return (int)
        (((section << Character.SIZE | prefixLength) * 0x9E3779B97F4A7C15L)
            >>> (Long.SIZE - CANDIDATE_BITS));
  }
}
