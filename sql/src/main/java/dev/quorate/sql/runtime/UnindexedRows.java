package dev.quorate.sql.runtime;

import dev.quorate.transaction.Key;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The rows that lack their entry in a unique index, by the key that they should have. The first are
 * listed; the keys of the others go to a Bloom filter, which bounds the memory. One thread fills it
 * before others read it.
 */
public final class UnindexedRows {
  private static final long MAX_LISTED_BYTES = 16 << 20;
  private static final int ROW_OVERHEAD_BYTES = 160;

  /** 16 MiB, with false positives for 1 key in 90,000 at a million rows, 1 in 125 at ten. */
  private static final int FILTER_BIT_COUNT = 1 << 27;

  private static final int FILTER_HASH_COUNT = 3;

  private final Map<Key, List<byte[]>> locatorsByKey = new HashMap<>();
  private final BitSet filter = new BitSet();
  private long listedBytes;

  public void addRow(byte[] key, byte[] locator) {
    if (listedBytes < MAX_LISTED_BYTES) {
      listedBytes += ROW_OVERHEAD_BYTES + key.length + locator.length;
      locatorsByKey.computeIfAbsent(new Key(key), _ -> new ArrayList<>(1)).add(locator);
    } else {
      listFilterBits(key).forEach(filter::set);
    }
  }

  /** Returns the locators of the rows with {@code key}, or null if only a table scan can tell. */
  public @Nullable List<byte[]> findLocators(byte[] key) {
    return listFilterBits(key).allMatch(filter::get)
        ? null
        : locatorsByKey.getOrDefault(new Key(key), List.of());
  }

  private static IntStream listFilterBits(byte[] key) {
    CRC32C checksum = new CRC32C();
    checksum.update(key);
    long seed = checksum.getValue() << Integer.SIZE ^ Arrays.hashCode(key);
    return new SplittableRandom(seed).ints(FILTER_HASH_COUNT, 0, FILTER_BIT_COUNT);
  }
}
