package dev.quorate.sql.plpgsql;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.type.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;

/** GET DIAGNOSTICS and GET STACKED DIAGNOSTICS. */
final class Diagnostics {
  private static final String STACKED_NAME = "GET STACKED DIAGNOSTICS";

  private static final Map<String, Function<Activation, TypedValue>> CURRENT_ITEMS =
      Map.of(
          "row_count", activation -> new TypedValue(activation.rowCount, Types.INT8),
          "pg_context",
              activation ->
                  new TypedValue(activation.getContext().describeCallStack(0), Types.TEXT));

  private static final Map<String, Function<Activation, TypedValue>> STACKED_ITEMS =
      Map.of(
          "returned_sqlstate", createItem((_, error) -> error.getCode()),
          "message_text", createItem((_, error) -> String.valueOf(error.getMessage())),
          "column_name", createFieldItem(SqlException.Field.COLUMN),
          "constraint_name", createFieldItem(SqlException.Field.CONSTRAINT),
          "pg_datatype_name", createFieldItem(SqlException.Field.DATA_TYPE),
          "table_name", createFieldItem(SqlException.Field.TABLE),
          "schema_name", createFieldItem(SqlException.Field.SCHEMA),
          "pg_exception_detail", createFieldItem(SqlException.Field.DETAIL),
          "pg_exception_hint", createFieldItem(SqlException.Field.HINT),
          "pg_exception_context", createItem(Diagnostics::describeErrorContext));

  private Diagnostics() {}

  private static Function<Activation, TypedValue> createItem(
      BiFunction<Activation, SqlException, String> reader) {
    return activation ->
        new TypedValue(
            reader.apply(activation, activation.requireHandledError(STACKED_NAME)), Types.TEXT);
  }

  private static Function<Activation, TypedValue> createFieldItem(SqlException.Field field) {
    return createItem((_, error) -> error.getFields().getOrDefault(field, ""));
  }

  /** The error has the calls that it has left, and this one. The callers are still running. */
  private static String describeErrorContext(Activation activation, SqlException error) {
    String callers = activation.getContext().describeCallStack(1);
    return error.getFields().getOrDefault(SqlException.Field.CONTEXT, "")
        + (callers.isEmpty() ? "" : "\n" + callers);
  }

  static Action parseGet(Compiler compiler) {
    BodyScanner scanner = compiler.scanner;
    scanner.expect("get");
    boolean isStacked = !scanner.accept("current") && scanner.accept("stacked");
    scanner.expect("diagnostics");
    List<Consumer<Activation>> assignments = new ArrayList<>();
    do {
      Target target = Target.resolve(compiler, scanner.readDottedNames(), List.of());
      if (target.isWholeVariable() && target.variable.type().isRow()) {
        throw scanner.createError(
            SqlState.SYNTAX_ERROR, "\"" + target.variable.name() + "\" is not a scalar variable");
      }
      scanner.require(scanner.acceptAssignmentOperator());
      String name = scanner.peek().getSyntax();
      Function<Activation, TypedValue> item =
          (isStacked && !name.equals("pg_context") ? STACKED_ITEMS : CURRENT_ITEMS).get(name);
      if (item == null) {
        throw scanner.createSyntaxError(
            "unrecognized " + (isStacked ? STACKED_NAME : "GET CURRENT DIAGNOSTICS") + " item");
      }
      scanner.next();
      assignments.add(activation -> target.assign(activation, item.apply(activation)));
    } while (scanner.accept(","));
    return Action.of(
        activation -> assignments.forEach(assignment -> assignment.accept(activation)));
  }
}
