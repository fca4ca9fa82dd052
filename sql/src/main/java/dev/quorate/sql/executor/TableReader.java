package dev.quorate.sql.executor;

import dev.quorate.sql.table.TableLayout;
import dev.quorate.transaction.KeyCursor;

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

  /** Is {@link #loadRow} for the current row of {@code rows}, and copies only what is read. */
  void loadCurrentRow(KeyCursor rows, Object[] frame) {
    if (readsKey) {
      frame[keySlot] = rows.getKey();
    }
    if (readsValue) {
      loadValue(rows.getValue(), frame);
    }
  }

  void loadRow(byte[] key, byte[] value, Object[] frame) {
    frame[keySlot] = key;
    loadValue(value, frame);
  }

  private void loadValue(byte[] value, Object[] frame) {
    frame[keySlot + 1] = value;
    if (positions.length > 0) {
      layout.getRowCodec().decodeColumns(value, positions, frame, firstSlot);
    }
  }
}
