package dev.quorate.sql.executor;

import dev.quorate.sql.function.BinaryFunctions;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.security.MessageDigest;

/**
 * A set of keys in a mapped temporary file. It stores 127 bits of each key's SHA-256 digest, so its
 * size does not depend on their length. The buckets use linear probing, and at most half are full.
 */
final class FileKeySet implements Spillable {
  private static final ValueLayout.OfLong LONG = ValueLayout.JAVA_LONG;
  private static final int BUCKET_BYTES = 2 * Long.BYTES;
  private static final int INITIAL_BYTES = 64 << 10;

  private final QueryContext context;
  private final MessageDigest hasher = BinaryFunctions.createDigest("SHA-256");
  private TemporaryFile file;

  /** Two longs for each bucket. The first is 0 in an empty bucket, and negative otherwise. */
  private MemorySegment buckets;

  private long keyCount;

  FileKeySet(QueryContext context) {
    this.context = context;
    file = context.getWorkspace().createFile();
    buckets = allocateBuckets(INITIAL_BYTES);
  }

  /** Returns whether {@code key} is new. */
  boolean add(byte[] key) {
    ByteBuffer digest = ByteBuffer.wrap(hasher.digest(key));
    if (!addDigest(digest.getLong() | Long.MIN_VALUE, digest.getLong())) {
      return false;
    }
    if (++keyCount * 2 * BUCKET_BYTES > buckets.byteSize()) {
      growBuckets();
    }
    return true;
  }

  private boolean addDigest(long first, long second) {
    long mask = buckets.byteSize() - 1;
    for (long offset = (first * BUCKET_BYTES) & mask; ; offset = (offset + BUCKET_BYTES) & mask) {
      long stored = buckets.get(LONG, offset);
      if (stored == 0) {
        buckets.set(LONG, offset, first);
        buckets.set(LONG, offset + Long.BYTES, second);
        return true;
      }
      if (stored == first && buckets.get(LONG, offset + Long.BYTES) == second) {
        return false;
      }
    }
  }

  private void growBuckets() {
    MemorySegment oldBuckets = buckets;
    try (TemporaryFile _ = file) {
      file = context.getWorkspace().createFile();
      buckets = allocateBuckets(2 * oldBuckets.byteSize());
      for (long offset = 0; offset < oldBuckets.byteSize(); offset += BUCKET_BYTES) {
        long first = oldBuckets.get(LONG, offset);
        if (first != 0) {
          context.chargeWork(1);
          addDigest(first, oldBuckets.get(LONG, offset + Long.BYTES));
        }
      }
    }
  }

  private MemorySegment allocateBuckets(long sizeBytes) {
    file.appendZeros(sizeBytes);
    return file.mapContents(0);
  }

  @Override
  public void close() {
    file.close();
  }
}
