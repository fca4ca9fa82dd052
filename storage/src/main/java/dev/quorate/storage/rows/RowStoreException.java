package dev.quorate.storage.rows;

import java.io.IOException;
import java.util.regex.Pattern;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** A failure of the row store's disk or data. */
public final class RowStoreException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** A status has no errno, and only its text tells a failed read from a failed write or sync. */
  private static final Pattern READ_FAILURE =
      Pattern.compile(
          "While (pread|reading file)|(MANIFEST-[0-9]+|\\.sst): No such file or directory"
              + "|While open.* read.*: (Input/output error|Structure needs cleaning|Bad message)");

  private final boolean outOfSpace;
  private final boolean corruption;

  RowStoreException(RocksDBException cause) {
    super("row store: " + cause.getMessage(), cause);
    Status status = cause.getStatus();
    outOfSpace = status != null && status.getSubCode() == Status.SubCode.NoSpace;
    corruption = isDamage(cause);
  }

  /** For a file operation outside RocksDB. Only the text of {@code cause} shows a full disk. */
  RowStoreException(IOException cause) {
    super("row store: " + cause, cause);
    outOfSpace = false;
    corruption = false;
  }

  private RowStoreException(String message) {
    super("row store: " + message);
    outOfSpace = true;
    corruption = false;
  }

  /** Returns the failure of a write that was not attempted, since it would fill the disk. */
  public static RowStoreException createOutOfSpace(String message) {
    return new RowStoreException(message);
  }

  /** Returns whether {@code failure} is a checksum mismatch, a missing file or a failed read. */
  public static boolean isDamage(RocksDBException failure) {
    Status status = failure.getStatus();
    return status != null
        && (status.getCode() == Status.Code.Corruption
            || (status.getCode() == Status.Code.IOError
                && READ_FAILURE.matcher(String.valueOf(status.getState())).find()));
  }

  public boolean isOutOfSpace() {
    return outOfSpace;
  }

  /** Returns whether a checksum or a read failed, so that the store must be rebuilt from a peer. */
  public boolean isCorruption() {
    return corruption;
  }
}
