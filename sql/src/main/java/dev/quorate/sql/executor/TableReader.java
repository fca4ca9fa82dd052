package dev.quorate.sql.executor;

import dev.quorate.sql.table.TableLayout;

/**
 * Decodes some columns of stored rows into the frame.
 *
 * @param firstSlot the slot of position 0. The slots of the key and the value follow the columns.
 * @param positions ascending
 * @param columnMask the mask of {@code positions}, by which the reads are validated
 */
public record TableReader(
    TableLayout layout, int firstSlot, int keySlot, int[] positions, long columnMask) {
  int getValueSlot() {
    return keySlot + 1;
  }

  void loadRow(byte[] key, byte[] value, Object[] frame) {
    frame[keySlot] = key;
    frame[keySlot + 1] = value;
    if (positions.length > 0) {
      layout.getRowCodec().decodeColumns(value, positions, frame, firstSlot);
    }
  }
}
