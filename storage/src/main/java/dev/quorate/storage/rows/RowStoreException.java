package dev.quorate.storage.rows;

import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** A failure of the row store's disk or data. */
public final class RowStoreException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final boolean outOfSpace;
  private final boolean corruption;

  RowStoreException(RocksDBException cause) {
    super("row store: " + cause.getMessage(), cause);
    Status status = cause.getStatus();
    outOfSpace = status != null && status.getSubCode() == Status.SubCode.NoSpace;
    corruption = status != null && status.getCode() == Status.Code.Corruption;
  }

  public boolean isOutOfSpace() {
    return outOfSpace;
  }

  /** Returns whether a checksum failed, so that the store must be rebuilt from a peer. */
  public boolean isCorruption() {
    return corruption;
  }
}
