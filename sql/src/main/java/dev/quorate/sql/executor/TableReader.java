package dev.quorate.sql.executor;

import dev.quorate.sql.table.TableLayout;
import dev.quorate.transaction.KeyCursor;
import dev.quorate.transaction.StatementMemory;
import java.util.Arrays;

/**
 * Decodes some columns of stored rows into the frame.
 *
 * @param firstSlot the slot of position 0. The slots of the key and the value follow the columns.
 * @param positions ascending
 * @param readsKey whether the slot of the key is read
 * @param readsValue whether a column or the slot of the value is read
 * @param columnMask the mask of {@code positions}, by which the reads are validated
 */
public record TableReader(
    TableLayout layout,
    int firstSlot,
    int keySlot,
    int[] positions,
    long columnMask,
    boolean readsKey,
    boolean readsValue) {
  int getValueSlot() {
    return keySlot + 1;
  }

  /** Loads the current row of {@code rows} into {@code frame}, and copies only what is read. */
  void loadCurrentRow(KeyCursor rows, Object[] frame) {
    if (readsKey) {
      frame[keySlot] = rows.getKey();
    }
    if (readsValue) {
      byte[] value = rows.getValue();
      StatementMemory.reserveScannedRow(this, value.length);
      loadValue(value, frame);
    }
  }

  void loadRow(byte[] key, byte[] value, Object[] frame) {
    StatementMemory.reserveScannedRow(this, value.length);
    loadRowWithoutReserving(key, value, frame);
  }

  /** Loads a row without reserving memory, so {@code frame} must not outlive the caller. */
  void loadRowWithoutReserving(byte[] key, byte[] value, Object[] frame) {
    frame[keySlot] = key;
    loadValue(value, frame);
  }

  /**
   * Returns a cursor over {@code input} whose consumer may overwrite the slots of this table. They
   * are restored before {@code input} advances, since a join loads its outer row once for all of
   * that row's matches.
   */
  public Cursor protectSlots(Cursor input, Object[] frame) {
    return new PipelineCursor(input) {
      private final Object[] savedSlots = Arrays.copyOfRange(frame, firstSlot, getValueSlot() + 1);

      @Override
      public boolean next() {
        System.arraycopy(savedSlots, 0, frame, firstSlot, savedSlots.length);
        boolean hasRow = source.next();
        System.arraycopy(frame, firstSlot, savedSlots, 0, savedSlots.length);
        return hasRow;
      }
    };
  }

  void loadValue(byte[] value, Object[] frame) {
    frame[keySlot + 1] = value;
    if (positions.length > 0) {
      layout.getRowCodec((byte[]) frame[keySlot]).decodeColumns(value, positions, frame, firstSlot);
    }
  }
}
