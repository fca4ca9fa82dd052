package dev.quorate.sql.dml;

import dev.quorate.sql.catalog.Column;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.codec.RowCodec;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.table.TableLayout;
import dev.quorate.transaction.ColumnMasks;
import dev.quorate.transaction.LockMode;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Recomputes the stored generated columns of a table, as {@code SET column = DEFAULT} does. */
public final class GeneratedColumns {
  private final Table table;
  private final RowCodec codec;
  private final Map<Integer, Scalar> valuesByPosition = new HashMap<>();
  private final RowUpdater updater;

  /** Covers the generated columns whose stored expression satisfies {@code filter}. */
  public GeneratedColumns(TableExpressions expressions, Predicate<String> filter) {
    table = expressions.getTable();
    codec = new TableLayout(table).getRowCodec();
    SortedMap<Integer, Scalar> assignments = new TreeMap<>();
    for (int position = 0; position < table.columns().size(); position++) {
      Column column = table.columns().get(position);
      if (column.generation() == Column.Generation.STORED
          && column.expression() != null
          && filter.test(column.expression())) {
        valuesByPosition.put(position, expressions.compileGeneratedValue(column));
        assignments.put(position, expressions.compileDefault(position));
      }
    }
    updater = TableWriter.forRepair(expressions, assignments);
  }

  public static boolean existIn(Table table) {
    return table.columns().stream()
        .anyMatch(column -> column.generation() == Column.Generation.STORED);
  }

  public boolean isEmpty() {
    return valuesByPosition.isEmpty();
  }

  /** Returns whether the encoded row {@code value} has another value than an expression gives. */
  public boolean isStale(ExecutionContext context, byte[] value) {
    Object[] stored = codec.decode(value);
    Object[] expected = stored.clone();
    try {
      valuesByPosition.forEach((position, expression) ->
          expected[position] = expression.evaluate(stored, context.forStoredExpressions()));
    } catch (SqlException e) {
      if (e.getState().describesAttempt()) {
        throw e;
      }
      return true;
    }
    return !Arrays.equals(codec.encode(stored), codec.encode(expected));
  }

  /** Updates the row {@code key} if it still exists and is stale, and checks its constraints. */
  public boolean recompute(ExecutionContext context, byte[] key) {
    byte[] value = context.getTransaction().getForUpdate(key, LockMode.UPDATE, ColumnMasks.NONE);
    if (value == null || !isStale(context, value)) {
      return false;
    }
    context
        .getSecurity()
        .runAsOwner(table, () -> updater.update(context, key, value, new Object[0]));
    context.runEndActions();
    DeferredChecks.checkAll(context);
    return true;
  }
}
