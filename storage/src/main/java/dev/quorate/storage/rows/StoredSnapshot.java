package dev.quorate.storage.rows;

import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.Snapshot;

/** A snapshot of RocksDB alone, which every {@link RowSnapshot} of one write buffer shares. */
final class StoredSnapshot extends ReferenceCounted {
  final ReadOptions readOptions;

  private final RocksDB rocksDb;
  private final Snapshot snapshot;

  StoredSnapshot(RocksDB rocksDb) {
    this.rocksDb = rocksDb;
    snapshot = rocksDb.getSnapshot();
    readOptions = new ReadOptions().setSnapshot(snapshot);
  }

  @Override
  protected void free() {
    readOptions.close();
    rocksDb.releaseSnapshot(snapshot);
  }
}
