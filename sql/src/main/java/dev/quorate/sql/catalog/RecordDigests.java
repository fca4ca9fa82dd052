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
 * @param sizeBytes the size of those records
 * @param writtenBytes that, and the size of all the records that they replaced
 */
record RecordDigests(PMap<ByteBuffer, Digest> byKey, long sizeBytes, long writtenBytes) {
  static final RecordDigests EMPTY = new RecordDigests(TreePMap.empty(), 0, 0);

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
        sizeBytes + addedBytes - (old == null ? 0 : old.sizeBytes()),
        writtenBytes + addedBytes);
  }
}
