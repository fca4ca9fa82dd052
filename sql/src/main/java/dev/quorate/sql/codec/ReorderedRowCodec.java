package dev.quorate.sql.codec;

import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/** Decodes the rows of a partition into the column positions of a table above it. */
public final class ReorderedRowCodec extends RowCodec {
  private final RowCodec stored;
  private final IntUnaryOperator toStoredPosition;

  /** {@code toStoredPosition} gives -1 for a dropped column of {@code presented}. */
  public ReorderedRowCodec(RowCodec presented, RowCodec stored, IntUnaryOperator toStoredPosition) {
    super(presented);
    this.stored = stored;
    this.toStoredPosition = toStoredPosition;
  }

  @Override
  public void decodeColumns(byte[] row, int[] positions, Object[] target, int offset) {
    for (int position : positions) {
      target[offset + position] = decodeColumn(row, position);
    }
  }

  @Override
  public @Nullable Object decodeColumn(byte[] row, int position) {
    int storedPosition = toStoredPosition.applyAsInt(position);
    return storedPosition < 0 ? null : stored.decodeColumn(row, storedPosition);
  }

  @Override
  public byte[] encode(Object[] values) {
    throw createWriteError();
  }

  @Override
  public byte[] replaceColumns(byte[] row, int[] positions, Object[] values) {
    throw createWriteError();
  }

  private static UnsupportedOperationException createWriteError() {
    return new UnsupportedOperationException(
        "a partition is written with its own column positions");
  }
}
