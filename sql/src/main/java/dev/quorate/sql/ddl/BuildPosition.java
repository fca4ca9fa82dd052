package dev.quorate.sql.ddl;

import dev.quorate.sql.catalog.Index;
import dev.quorate.sql.codec.KeySpace;
import dev.quorate.sql.table.TableLayout;
import dev.quorate.transaction.ColumnMasks;
import dev.quorate.transaction.LockMode;
import dev.quorate.transaction.Transaction;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * How far a {@link ConcurrentIndexBuild} has come. Writers maintain the invalid index, so the work
 * before the position stays done. It is stored from cluster version 4, as a byte for the pass and
 * then the suffix.
 *
 * @param scansIndex whether it is in the pass over the index's entries, and not yet the rows
 * @param keySuffix what follows the storage prefix in the first key that is not done
 */
record BuildPosition(boolean scansIndex, byte[] keySuffix) {
  static final BuildPosition START = new BuildPosition(true, new byte[0]);
  static final BuildPosition FIRST_ROW = new BuildPosition(false, new byte[0]);

  static @Nullable BuildPosition read(Transaction transaction, Index index) {
    byte[] value = transaction.getWithoutValidation(getKey(index.storageId()));
    return value == null
        ? null
        : new BuildPosition(value[0] == 0, Arrays.copyOfRange(value, 1, value.length));
  }

  void write(Transaction transaction, Index index) {
    transaction.put(
        getKey(index.storageId()),
        TableLayout.concatenate(new byte[] {(byte) (scansIndex ? 0 : 1)}, keySuffix),
        ColumnMasks.ALL);
  }

  /** Writes it unless there is no position, as after another run has finished the build. */
  void update(Transaction transaction, Index index) {
    if (transaction.getForUpdate(getKey(index.storageId()), LockMode.EXCLUSIVE, ColumnMasks.NONE)
        != null) {
      write(transaction, index);
    }
  }

  static void delete(Transaction transaction, int storageId) {
    if (transaction.getWithoutValidation(getKey(storageId)) != null) {
      transaction.delete(getKey(storageId));
    }
  }

  private static byte[] getKey(int storageId) {
    return KeySpace.INDEX_BUILD.getPrefix(storageId);
  }
}
