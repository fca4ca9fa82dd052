package dev.quorate.sql.executor;

import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Scalars;
import dev.quorate.sql.expression.Slot;
import dev.quorate.sql.type.DataType;
import java.nio.ByteBuffer;
import java.util.List;

/** The slots that an operator saves when it holds a row, and their encoding in temporary files. */
public final class RowLayout {
  private final int[] slots;
  private final SpillCodec codec;

  public RowLayout(List<Slot> slots) {
    this(Slot.toIndexes(slots), Scalars.getTypes(slots));
  }

  private RowLayout(int[] slots, List<DataType> types) {
    this.slots = slots;
    this.codec = new SpillCodec(types);
  }

  /** Returns the layout of rows that are computed instead of captured from slots. */
  static RowLayout ofTypes(List<DataType> types) {
    return new RowLayout(new int[0], types);
  }

  Object[] captureRow(Object[] frame) {
    Object[] row = new Object[slots.length];
    for (int i = 0; i < slots.length; i++) {
      row[i] = frame[slots[i]];
    }
    return row;
  }

  void restoreRow(Object[] row, Object[] frame) {
    for (int i = 0; i < slots.length; i++) {
      frame[slots[i]] = row[i];
    }
  }

  int getWidth() {
    return slots.length;
  }

  /** Returns the position of {@code slot} in a captured row. */
  int findColumn(Scalar slot) {
    for (int i = 0; i < slots.length; i++) {
      if (slots[i] == ((Slot) slot).index()) {
        return i;
      }
    }
    throw new IllegalArgumentException("slot " + slot + " is not in the layout");
  }

  byte[] encodeRow(Object[] row) {
    return codec.encode(row);
  }

  Object[] decodeRow(byte[] bytes) {
    return codec.decode(bytes);
  }

  ByteBuffer encodeRows(List<Object[]> rows) {
    byte[][] encoded = new byte[rows.size()][];
    int byteCount = Integer.BYTES;
    for (int i = 0; i < encoded.length; i++) {
      encoded[i] = codec.encode(rows.get(i));
      byteCount += Integer.BYTES + encoded[i].length;
    }
    ByteBuffer block = ByteBuffer.allocate(byteCount).putInt(encoded.length);
    for (byte[] row : encoded) {
      block.putInt(row.length).put(row);
    }
    return block.flip();
  }

  Object[][] decodeRows(byte[] bytes) {
    ByteBuffer block = ByteBuffer.wrap(bytes);
    Object[][] rows = new Object[block.getInt()][];
    for (int i = 0; i < rows.length; i++) {
      byte[] row = new byte[block.getInt()];
      block.get(row);
      rows[i] = codec.decode(row);
    }
    return rows;
  }
}
