package dev.quorate.sql.planner;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.quorate.sql.catalog.Index;
import dev.quorate.sql.codec.KeyCodec;
import dev.quorate.transaction.KeyCursor;
import dev.quorate.transaction.KeyReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * How many entries of an index typically share its leading columns. It distinguishes a tenant's
 * thousands of rows from an order's few items, which the schema does not.
 *
 * <p>Only custom plans take samples, so short statements never pay for one. Later generic plans on
 * this node use them too. See journal/composite-keys.md.
 */
final class IndexSample {
  private static final long REFRESH_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(30);

  private static final int MAX_COUNTED_ENTRY_COUNT = 256;

  /** About twenty blocks, which bounds the bytes that are read of a table of very large rows. */
  private static final int MAX_COUNTED_ESTIMATE = 4_000;

  /** By index identity. */
  private static final Cache<Index, IndexSample> SAMPLES = Caffeine.newBuilder().weakKeys().build();

  private final long creationNanos = System.nanoTime();

  /** Element i is the median number of entries that share i + 1 columns with a sampled key. */
  private final long[] entryCounts;

  private IndexSample(BoundIndex index, KeyReader reader) {
    List<byte[]> keys = sampleKeys(index.codec(), reader);
    entryCounts = new long[index.keys().size()];
    for (int column = 0; column < entryCounts.length && !keys.isEmpty(); column++) {
      long[] counts = new long[keys.size()];
      for (int i = 0; i < counts.length; i++) {
        byte[] prefix = index.codec().truncate(keys.get(i), column + 1);
        counts[i] = countEntries(reader, prefix);
      }
      Arrays.sort(counts);
      entryCounts[column] = counts[counts.length / 2];
    }
  }

  /** Returns the latest sample of {@code index}, which has at least one column. */
  static @Nullable IndexSample find(BoundIndex index) {
    return SAMPLES.getIfPresent(Objects.requireNonNull(index.definition()));
  }

  /** Samples {@code index} unless it has a recent sample. */
  static void refresh(BoundIndex index, KeyReader reader) {
    IndexSample sample = find(index);
    if (sample == null || System.nanoTime() - sample.creationNanos > REFRESH_INTERVAL_NANOS) {
      SAMPLES.put(Objects.requireNonNull(index.definition()), new IndexSample(index, reader));
    }
  }

  /** Returns 0 for an empty index. */
  long getEntryCount(int columnCount) {
    return entryCounts[columnCount - 1];
  }

  /** The row store's estimate is in whole blocks, so a small group is read instead. */
  private static long countEntries(KeyReader reader, byte[] prefix) {
    byte[] end = KeyCodec.getSuccessor(prefix);
    long estimate = reader.estimateKeyCount(prefix, end);
    if (estimate > MAX_COUNTED_ESTIMATE) {
      return estimate;
    }
    try (KeyCursor entries = reader.scanWithoutValidation(prefix, end, false)) {
      for (int count = 0; count < MAX_COUNTED_ENTRY_COUNT; count++) {
        if (!entries.next()) {
          return count;
        }
      }
    }
    return Math.max(estimate, MAX_COUNTED_ENTRY_COUNT);
  }

  /** Returns the first and last keys, and three that divide the key space between them evenly. */
  private static List<byte[]> sampleKeys(KeyCodec codec, KeyReader reader) {
    byte[] start = codec.encode(new Object[0], 0);
    byte[] end = KeyCodec.getSuccessor(start);
    List<byte[]> keys = new ArrayList<>();
    addFirstKey(reader.scanWithoutValidation(start, end, false), keys);
    addFirstKey(reader.scanWithoutValidation(start, end, true), keys);
    if (keys.size() == 2) {
      byte[] middle = KeyCodec.findMiddle(keys.get(0), keys.get(1));
      for (byte[] from :
          List.of(
              KeyCodec.findMiddle(keys.get(0), middle),
              middle,
              KeyCodec.findMiddle(middle, keys.get(1)))) {
        // A mean has no trailing zero, so it can sort before the first key.
        if (Arrays.compareUnsigned(from, keys.getFirst()) > 0) {
          addFirstKey(reader.scanWithoutValidation(from, end, false), keys);
        }
      }
    }
    return keys;
  }

  private static void addFirstKey(KeyCursor cursor, List<byte[]> keys) {
    try (cursor) {
      if (cursor.next()) {
        keys.add(cursor.getKey());
      }
    }
  }
}
