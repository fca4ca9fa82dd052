package dev.quorate.storage.rows;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.Holder;
import org.rocksdb.ReadOptions;
import org.rocksdb.ReadTier;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** What {@link StoredSnapshot#get} assumes of RocksDB. Some releases returned an empty value. */
class CacheOnlyReadTest {
  @Test
  void uncachedBlockIsNeitherAnAbsentKeyNorAnEmptyValue(@TempDir Path directory)
      throws RocksDBException {
    try (RowStore store = RowStore.open(directory, 0)) {
      RowBatch batch = new RowBatch();
      for (int id = 0; id < 1_000; id++) {
        batch.put(encodeKey(id), new byte[200]);
      }
      store.write(batch);
      store.flush();
    }
    try (RowStoreOptions options = new RowStoreOptions(64 << 20, 0);
        RocksDB rocksDb = RocksDB.open(options.get(), directory.toString());
        ReadOptions readOptions = new ReadOptions();
        ReadOptions cacheOnly = new ReadOptions().setReadTier(ReadTier.BLOCK_CACHE_TIER)) {
      // The first read also caches the index, so only the data block of the second is missing.
      for (int id : new int[] {300, 700}) {
        byte[] key = encodeKey(id);
        Holder<byte[]> holder = new Holder<>();
        assertThat(rocksDb.keyMayExist(readOptions, key, holder)).isTrue();
        assertThat(holder.getValue()).isNullOrEmpty();
        assertThatThrownBy(() -> rocksDb.get(cacheOnly, key))
            .isInstanceOfSatisfying(
                RocksDBException.class,
                e -> assertThat(e.getStatus().getCode()).isEqualTo(Status.Code.Incomplete));
        assertThat(rocksDb.get(readOptions, key)).hasSize(200);
      }
    }
  }

  private static byte[] encodeKey(int id) {
    return ByteBuffer.allocate(9).put((byte) 1).putInt(1).putInt(id).array();
  }
}
