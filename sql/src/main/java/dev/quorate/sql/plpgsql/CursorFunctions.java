package dev.quorate.sql.plpgsql;

import dev.quorate.sql.ast.SessionStatement;
import dev.quorate.sql.effect.Effect;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.executor.ValueBuffer;
import dev.quorate.sql.function.FunctionRegistry;
import dev.quorate.sql.parser.Identifiers;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.runtime.Extension;
import dev.quorate.sql.runtime.ResultColumn;
import dev.quorate.sql.type.ArrayValue;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.Types;
import java.util.Iterator;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/**
 * Lets a client fetch from a cursor that a routine has opened. Its session declares a cursor of the
 * same name, whose query takes over the remaining rows.
 */
public final class CursorFunctions implements Extension {
  /** Takes a cursor's name, and returns that query, or null if there is no such cursor. */
  public static final String QUERY_FUNCTION = "quorate_get_cursor_query";

  private static final String ROWS_FUNCTION = "quorate_take_cursor_rows";

  @Override
  public void defineFunctions(FunctionRegistry.Builder builder) {
    // These effects route a call to the node on which the routine ran.
    builder
        .define(QUERY_FUNCTION + "(text) text")
        .markVolatile()
        .addEffects(Effect.WRITES_ROWS)
        .asNary((context, arguments) ->
            buildQuery(ExecutionContext.from(context), (String) arguments[0]));
    builder
        .define(ROWS_FUNCTION + "(text) text[]")
        .markVolatile()
        .addEffects(Effect.WRITES_ROWS)
        .asSetReturning((context, arguments) ->
            takeRows(ExecutionContext.from(context), (String) arguments[0]));
  }

  private static @Nullable String buildQuery(ExecutionContext context, String name) {
    RoutineCursor cursor = RoutineCursors.get(context).find(name);
    if (cursor == null) {
      return null;
    }
    StringJoiner query =
        new StringJoiner(
            ", ",
            "SELECT ",
            " FROM pg_catalog.%s(%s) AS texts"
                .formatted(ROWS_FUNCTION, Identifiers.quoteLiteral(name)));
    int number = 0;
    for (ResultColumn column : cursor.getColumns()) {
      DataType type = column.type().getBaseType();
      if (type.contains(component -> component.is(Types.RECORD))) {
        throw SqlException.unsupported("FETCH of an anonymous record from the cursor of a routine");
      }
      String typeName =
          Types.findByOid(type.getOid()) != null
              ? "pg_catalog." + Identifiers.quote(type.getName())
              : Types.REGTYPE.formatText((long) type.getOid(), context);
      query.add(
          "texts[%d]::%s AS %s".formatted(++number, typeName, Identifiers.quote(column.name())));
    }
    return query.toString();
  }

  /** Returns each row as an array of texts, which are the same under all settings. */
  private static Iterator<?> takeRows(ExecutionContext context, String name) {
    RoutineCursors cursors = RoutineCursors.get(context);
    RoutineCursor cursor = cursors.acquire(name, context);
    ValueBuffer rows = new ValueBuffer(Types.TEXT.getArrayType(), context);
    while (cursor.move(SessionStatement.FetchDirection.FORWARD, 1) > 0) {
      context.chargeWork(1);
      Object[] texts = cursor.getRowOrNulls().clone();
      for (int index = 0; index < texts.length; index++) {
        if (texts[index] != null) {
          texts[index] =
              cursor
                  .getColumns()
                  .get(index)
                  .type()
                  .formatText(texts[index], context.forStoredExpressions());
        }
      }
      rows.accept(ArrayValue.of(texts));
    }
    cursors.close(cursor);
    return rows.drainValues();
  }
}
