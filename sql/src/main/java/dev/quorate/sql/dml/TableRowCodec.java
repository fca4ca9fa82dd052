package dev.quorate.sql.dml;

import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.codec.RowCodec;
import dev.quorate.sql.executor.SpillingList;
import dev.quorate.sql.table.TableLayout;
import dev.quorate.sql.type.Values;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Encodes the rows of a table that wait for the end of a statement. Most lists never spill. */
final class TableRowCodec implements SpillingList.Codec<Object[]> {
  private final Supplier<Table> table;
  private volatile @Nullable RowCodec codec;

  TableRowCodec(Supplier<Table> table) {
    this.table = table;
  }

  @Override
  public long estimateBytes(Object[] row) {
    return Values.estimateRowBytes(row);
  }

  @Override
  public byte[] encode(Object[] row) {
    return getCodec().encode(row);
  }

  @Override
  public Object[] decode(byte[] encoded) {
    return getCodec().decode(encoded);
  }

  byte @Nullable [] encodeNullable(Object @Nullable [] row) {
    return row == null ? null : encode(row);
  }

  Object @Nullable [] decodeNullable(byte @Nullable [] encoded) {
    return encoded == null ? null : decode(encoded);
  }

  private RowCodec getCodec() {
    RowCodec result = codec;
    if (result == null) {
      result = new TableLayout(table.get()).getRowCodec();
      codec = result;
    }
    return result;
  }
}
