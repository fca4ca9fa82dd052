package dev.quorate.sql.system;

import dev.quorate.sql.type.ArrayValue;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Builds the rows of a catalog table by column name. */
final class CatalogRowBuilder {
  /** The position of each column, and the values of the columns that a row does not set. */
  record Layout(Map<String, Integer> positions, Object[] defaults) {}

  private final Layout layout;
  private final List<Object[]> rows = new ArrayList<>();

  private CatalogRowBuilder(Layout layout) {
    this.layout = layout;
  }

  static <S> List<Object[]> collectRows(
      Layout layout, S source, BiConsumer<S, CatalogRowBuilder> table) {
    CatalogRowBuilder writer = new CatalogRowBuilder(layout);
    table.accept(source, writer);
    return writer.rows;
  }

  CatalogRowBuilder addRow() {
    rows.add(layout.defaults().clone());
    return this;
  }

  /** Sets a column of the last row to {@code value}, which is in the representation of its type. */
  CatalogRowBuilder set(String column, @Nullable Object value) {
    rows.getLast()[Objects.requireNonNull(layout.positions().get(column), column)] = value;
    return this;
  }

  CatalogRowBuilder set(String column, long value) {
    return set(column, Long.valueOf(value));
  }

  CatalogRowBuilder setCode(String column, char code) {
    return set(column, String.valueOf(code));
  }

  /**
   * Sets an array of integers, or an {@code int2vector} or {@code oidvector} if {@code lowerBound}
   * is 0.
   */
  CatalogRowBuilder setIntegers(String column, IntStream values, int lowerBound) {
    return set(
        column,
        ArrayValue.of(values.mapToObj(value -> (Object) (long) value).toArray(), lowerBound));
  }
}
