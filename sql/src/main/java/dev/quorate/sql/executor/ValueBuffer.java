package dev.quorate.sql.executor;

import dev.quorate.sql.expression.Slot;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.Values;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The rows that a user-defined function has returned. Those past {@code work_mem} are on disk. */
public final class ValueBuffer implements Consumer<@Nullable Object> {
  /** A smaller set needs no reservation, which its reader might never release. */
  private static final int MAX_UNRESERVED_BYTES = 16 << 10;

  private final DataType type;
  private final QueryContext context;
  private final List<@Nullable Object> firstValues = new ArrayList<>();
  private long firstValueBytes;
  private @Nullable SpillingRowList laterRows;

  public ValueBuffer(DataType type, QueryContext context) {
    this.type = type;
    this.context = context;
  }

  @Override
  public void accept(@Nullable Object value) {
    Object[] row = {value};
    if (laterRows == null) {
      firstValueBytes += Values.estimateRowBytes(row);
      if (firstValueBytes <= MAX_UNRESERVED_BYTES) {
        firstValues.add(value);
        return;
      }
      laterRows =
          new SpillingRowList(
              new RowLayout(List.of(new Slot(0, type, "value"))), context.getWorkspace());
    }
    laterRows.add(row);
  }

  /** Returns the values in order, once. The end of the statement frees what remains unread. */
  public Iterator<@Nullable Object> drainValues() {
    SpillingRowList rows = laterRows;
    if (rows == null) {
      return firstValues.iterator();
    }
    SpillingRowList.Reader reader = rows.createReader();
    return new Iterator<>() {
      private long index = -firstValues.size();

      @Override
      public boolean hasNext() {
        return index < rows.getRowCount();
      }

      @Override
      public @Nullable Object next() {
        Object value =
            index < 0 ? firstValues.get((int) index + firstValues.size()) : reader.getRow(index)[0];
        if (++index == rows.getRowCount()) {
          rows.close();
        }
        return value;
      }
    };
  }
}
