package dev.quorate.sql.catalog;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import org.jspecify.annotations.Nullable;
import org.pcollections.PMap;
import org.pcollections.TreePMap;

/**
 * Identifies the stored records of one catalog by their keys, without retaining them.
 *
 * @param sizeBytes the size of those records, each counted as at least {@link #MIN_RECORD_BYTES}
 * @param writtenBytes the encoded size of those records, and of all that they replaced
 */
record RecordDigests(PMap<ByteBuffer, Digest> byKey, long sizeBytes, long writtenBytes) {
  static final RecordDigests EMPTY = new RecordDigests(TreePMap.empty(), 0, 0);

  /** The heap of even the smallest object, with its entries here and in the catalog's maps. */
  static final int MIN_RECORD_BYTES = 768;

  /** {@code databaseOid} is that of {@link StoredRecord}. */
  record Digest(int databaseOid, int sizeBytes, ByteBuffer hash) {
    static Digest of(byte[] record) {
      try {
        return new Digest(
            CatalogCodec.getDatabaseOid(record),
            record.length,
            ByteBuffer.wrap(MessageDigest.getInstance("SHA-256").digest(record)));
      } catch (NoSuchAlgorithmException e) {
        throw new IllegalStateException(e);
      }
    }
  }

  /** A null {@code digest} removes {@code key}. */
  RecordDigests with(ByteBuffer key, @Nullable Digest digest) {
    Digest old = byKey.get(key);
    int addedBytes = digest == null ? 0 : digest.sizeBytes();
    return new RecordDigests(
        digest == null ? byKey.minus(key) : byKey.plus(key, digest),
        sizeBytes + countBytes(digest) - countBytes(old),
        writtenBytes + addedBytes);
  }

  private static int countBytes(@Nullable Digest digest) {
    return digest == null ? 0 : Math.max(MIN_RECORD_BYTES, digest.sizeBytes());
  }
}
