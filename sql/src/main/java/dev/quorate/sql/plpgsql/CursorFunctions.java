package dev.quorate.sql.plpgsql;

import dev.quorate.sql.ast.SessionStatement;
import dev.quorate.sql.binder.ArgumentCasts;
import dev.quorate.sql.effect.Effect;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.executor.ValueBuffer;
import dev.quorate.sql.function.FunctionDefinition.Kind;
import dev.quorate.sql.function.FunctionRegistry;
import dev.quorate.sql.function.Implementation;
import dev.quorate.sql.parser.Identifiers;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.runtime.Extension;
import dev.quorate.sql.runtime.ResultColumn;
import dev.quorate.sql.runtime.SessionState;
import dev.quorate.sql.type.ArrayValue;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.Types;
import java.util.Iterator;
import java.util.StringJoiner;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Lets a client fetch from a cursor that a routine has opened. Its session declares a cursor of the
 * same name, whose query copies the rows. Below cluster version 5, that query instead takes the
 * remaining rows and closes the cursor.
 */
public final class CursorFunctions implements Extension {
  /**
   * The result of {@link #formatDescription}.
   *
   * @param query returns all the rows
   * @param isCopied whether {@code query} has run since the cursor was opened
   */
  public record Description(String query, long position, boolean isCopied) {
    /** Returns null if there is no cursor. {@code texts} has "" for a null value. */
    public static @Nullable Description parse(String[] texts) {
      return texts[0].isEmpty()
          ? null
          : new Description(texts[0], Long.parseLong(texts[1]), Boolean.parseBoolean(texts[2]));
    }
  }

  private static final String DESCRIBE_FUNCTION = "quorate_describe_cursor";
  private static final String COPY_FUNCTION = "quorate_copy_cursor";
  private static final String VALUE_FUNCTION = "quorate_get_cursor_value";
  private static final String CLOSE_FUNCTION = "quorate_close_cursor";
  private static final String QUERY_FUNCTION = "quorate_get_cursor_query";
  private static final String ROWS_FUNCTION = "quorate_take_cursor_rows";

  public static boolean hasOpenCursors(SessionState session) {
    RoutineCursors cursors = session.findResource(RoutineCursors.class);
    return cursors != null && !cursors.isEmpty();
  }

  /** Returns a query of one row for {@link Description#parse}. */
  public static String formatDescription(String name) {
    return "SELECT texts[1], texts[2], texts[3] FROM %s AS texts"
        .formatted(formatCall(DESCRIBE_FUNCTION, name));
  }

  /** Returns a query that closes the cursor {@code name} or all, and tells if there was one. */
  public static String formatClosing(@Nullable String name) {
    return "SELECT " + formatCall(CLOSE_FUNCTION, name);
  }

  /** Returns a query for the text of one that takes the remaining rows, or for null. */
  public static String formatQueryLookup(String name) {
    return "SELECT " + formatCall(QUERY_FUNCTION, name);
  }

  private static String formatCall(String functionName, @Nullable String name) {
    return "pg_catalog.%s(%s)"
        .formatted(functionName, name == null ? "NULL" : Identifiers.quoteLiteral(name));
  }

  @Override
  public void defineFunctions(FunctionRegistry.Builder builder) {
    // These effects route a call to the node on which the routine ran.
    builder
        .define(DESCRIBE_FUNCTION + "(text) text[]")
        .markVolatile()
        .addEffects(Effect.WRITES_ROWS)
        .asNary((context, arguments) ->
            describeCursor(ExecutionContext.from(context), (String) arguments[0]));
    builder
        .define(COPY_FUNCTION + "(text) int8")
        .markVolatile()
        .addEffects(Effect.WRITES_ROWS)
        .asSetReturning((context, arguments) ->
            startCopy(ExecutionContext.from(context), (String) arguments[0]));
    builder
        .define(VALUE_FUNCTION + "(text, int8, int4, anyelement) anyelement")
        .acceptNulls()
        .markVolatile()
        .addEffects(Effect.WRITES_ROWS)
        .asPolymorphic(
            Kind.SCALAR,
            types ->
                (Implementation.Nary)
                    (context, arguments) ->
                        getValue(ExecutionContext.from(context), arguments, types.getLast()));
    builder
        .define(CLOSE_FUNCTION + "(text) bool")
        .acceptNulls()
        .markVolatile()
        .addEffects(Effect.WRITES_ROWS)
        .asNary((context, arguments) ->
            closeCursors(ExecutionContext.from(context), (String) arguments[0]));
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

  private static @Nullable ArrayValue describeCursor(ExecutionContext context, String name) {
    RoutineCursor cursor = RoutineCursors.get(context).find(name);
    if (cursor == null) {
      return null;
    }
    StringJoiner query =
        new StringJoiner(
            ", ", "SELECT ", " FROM " + formatCall(COPY_FUNCTION, name) + " AS row_index");
    int columnIndex = 0;
    for (ResultColumn column : cursor.getColumns()) {
      // The name of a type would need USAGE on its schema.
      query.add(
          "pg_catalog.%s(%s, row_index, %d, %s) AS %s"
              .formatted(
                  VALUE_FUNCTION,
                  Identifiers.quoteLiteral(name),
                  columnIndex++,
                  ArgumentCasts.formatCast("NULL", getFetchedType(column).getOid()),
                  Identifiers.quote(column.name())));
    }
    return ArrayValue.of(
        new Object[] {
          query.toString(), Long.toString(cursor.getPosition()), Boolean.toString(cursor.isCopied())
        });
  }

  /** Returns the index of each row. */
  private static Iterator<?> startCopy(ExecutionContext context, String name) {
    RoutineCursor cursor = RoutineCursors.get(context).find(name);
    if (cursor == null) {
      throw RoutineCursors.createMissingError(name);
    }
    cursor.markCopied();
    return LongStream.range(0, cursor.getRows().getRowCount()).iterator();
  }

  /** {@code arguments} has a cursor's name, and the indexes of a row and a column. */
  private static @Nullable Object getValue(
      ExecutionContext context, Object[] arguments, DataType type) {
    RoutineCursor cursor =
        arguments[0] instanceof String name ? RoutineCursors.get(context).find(name) : null;
    if (cursor != null
        && arguments[1] instanceof Long rowIndex
        && arguments[2] instanceof Long columnIndex
        && rowIndex >= 0
        && rowIndex < cursor.getRows().getRowCount()
        && columnIndex >= 0
        && columnIndex < cursor.getColumns().size()
        && getFetchedType(cursor.getColumns().get(columnIndex.intValue())).getOid()
            == type.getDeclaredOid()) {
      return cursor.getRows().getRow(rowIndex)[columnIndex.intValue()];
    }
    throw new SqlException(
        SqlState.INVALID_CURSOR_STATE,
        "cursor \"%s\" has no value of type %s at row index %s and column index %s"
            .formatted(arguments[0], type.getDisplayName(), arguments[1], arguments[2]));
  }

  private static boolean closeCursors(ExecutionContext context, @Nullable String name) {
    RoutineCursors cursors = RoutineCursors.get(context);
    RoutineCursor cursor = name == null ? null : cursors.find(name);
    if (name == null ? cursors.isEmpty() : cursor == null) {
      return false;
    }
    // Another attempt would find no cursor.
    context.startIrreversibleEffect();
    if (cursor == null) {
      cursors.closeUnpinned();
    } else {
      cursors.close(cursor);
    }
    return true;
  }

  private static DataType getFetchedType(ResultColumn column) {
    DataType type = column.type().getBaseType();
    if (type.contains(component -> component.is(Types.RECORD))) {
      throw SqlException.unsupported("FETCH of an anonymous record from the cursor of a routine");
    }
    return type;
  }

  private static @Nullable String buildQuery(ExecutionContext context, String name) {
    RoutineCursor cursor = RoutineCursors.get(context).find(name);
    if (cursor == null) {
      return null;
    }
    StringJoiner query =
        new StringJoiner(", ", "SELECT ", " FROM " + formatCall(ROWS_FUNCTION, name) + " AS texts");
    int number = 0;
    for (ResultColumn column : cursor.getColumns()) {
      DataType type = getFetchedType(column);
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
