package dev.quorate.transaction.spill;

import dev.quorate.storage.rows.DiskPolicy;
import dev.quorate.storage.rows.RowStore;
import dev.quorate.storage.rows.RowStoreException;
import dev.quorate.storage.rows.ScratchStore;
import dev.quorate.transaction.FileDescriptorBudget;
import dev.quorate.transaction.TransactionException;
import dev.quorate.transaction.TransactionException.Reason;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A {@link ScratchStore} within the node's limits. Its failures are errors of a transaction, since
 * they say nothing about the replica's own data.
 */
final class SpillFile implements AutoCloseable {
  /** What a spill leaves to the log and the row store. */
  private static final long RESERVED_DISK_BYTES = 1L << 30;

  private final ScratchStore scratch;

  SpillFile(RowStore store) {
    if (!FileDescriptorBudget.PROCESS.tryAcquireDescriptors(ScratchStore.MAX_OPEN_FILE_COUNT)) {
      throw new TransactionException(
          Reason.INSUFFICIENT_RESOURCES,
          "cannot move a large transaction to disk: clients use their share of the coordinator's open file limit of "
              + FileDescriptorBudget.PROCESS.getFileLimit());
    }
    boolean isOpen = false;
    try {
      scratch = store.openScratchStore();
      isOpen = true;
    } catch (RowStoreException e) {
      throw convertFailure(e);
    } finally {
      if (!isOpen) {
        FileDescriptorBudget.PROCESS.releaseDescriptors(ScratchStore.MAX_OPEN_FILE_COUNT);
      }
    }
  }

  /**
   * Throws unless the disk can take {@code addedBytes}, and then a second copy for a compaction.
   */
  void checkDiskSpace(long addedBytes) {
    long usableBytes = scratch.getUsableDiskBytes();
    long neededBytes = RESERVED_DISK_BYTES + scratch.getFileBytes() + addedBytes;
    if (usableBytes < neededBytes) {
      throw new TransactionException(
          Reason.DISK_FULL,
          "cannot move a large transaction to disk: the coordinator has %d MiB of free disk space, and needs %d MiB"
              .formatted(usableBytes >> 20, neededBytes >> 20));
    }
  }

  void put(byte[] key, byte[] value, DiskPolicy policy) {
    try {
      scratch.put(key, value, policy);
    } catch (RowStoreException e) {
      throw convertFailure(e);
    }
  }

  void publish(DiskPolicy policy) {
    try {
      scratch.publish(policy);
    } catch (RowStoreException e) {
      throw convertFailure(e);
    }
  }

  byte @Nullable [] get(byte[] key, DiskPolicy policy) {
    try {
      return scratch.get(key, policy);
    } catch (RowStoreException e) {
      throw convertFailure(e);
    }
  }

  void scan(byte[] from, byte[] to, boolean reverse, BiPredicate<byte[], byte[]> visitor) {
    try {
      scratch.scan(from, to, reverse, visitor);
    } catch (RowStoreException e) {
      throw convertFailure(e);
    }
  }

  @Override
  public void close() {
    try {
      scratch.close();
    } catch (RowStoreException _) {
      // The transaction has ended, and the next start removes the files.
    } finally {
      FileDescriptorBudget.PROCESS.releaseDescriptors(ScratchStore.MAX_OPEN_FILE_COUNT);
    }
  }

  private static TransactionException convertFailure(RowStoreException failure) {
    return new TransactionException(
        failure.isOutOfSpace() ? Reason.DISK_FULL : Reason.IO_ERROR,
        "could not access the temporary files of a large transaction: " + failure.getMessage());
  }
}
