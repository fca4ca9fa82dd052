package dev.quorate.sql.binder;

import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.FromItem;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.executor.SetCall;
import dev.quorate.sql.expression.Call;
import dev.quorate.sql.expression.Constant;
import dev.quorate.sql.expression.Routine;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Scalars;
import dev.quorate.sql.expression.Slot;
import dev.quorate.sql.function.JsonRows;
import dev.quorate.sql.function.Volatility;
import dev.quorate.sql.planner.LogicalNode;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** {@code jsonb_to_record(set)} and their {@code json} forms, whose columns FROM defines. */
final class JsonRecords {
  private JsonRecords() {}

  /** Returns null if {@code item} has no column definition list. */
  static @Nullable BoundQuery tryBindFunction(FromItem.Functions item, Scope scope) {
    if (item.columnTypes().isEmpty()) {
      return null;
    }
    if (item.calls().size() == 1
        && !item.withOrdinality()
        && item.calls().getFirst() instanceof Expr.FunctionCall call
        && call.arguments().size() == 1
        && call.name().name().matches("jsonb?_to_record(set)?")) {
      return bindRows(
          call.name().name(), resolveRowType(item, scope), call.arguments().getFirst(), scope);
    }
    if (item.calls().getFirst() instanceof Expr.FunctionCall call
        && call.name().name().contains("_record")) {
      throw SqlException.unsupported(
          "this form of " + call.name().name() + " with a column definition list");
    }
    return null;
  }

  private static DataType resolveRowType(FromItem.Functions item, Scope scope) {
    List<DataType.Field> fields = new ArrayList<>();
    for (String name : Objects.requireNonNull(item.alias()).columnNames()) {
      fields.add(
          new DataType.Field(
              name, scope.resolver.resolveType(item.columnTypes().get(fields.size()))));
    }
    return DataType.createRecord(fields);
  }

  private static BoundQuery bindRows(String name, DataType rowType, Expr argument, Scope scope) {
    DataType jsonType = name.startsWith("jsonb") ? Types.JSONB : Types.JSON;
    List<Scalar> arguments =
        List.of(
            new Constant(rowType, null),
            new ExpressionBinder(scope).bindOperand(argument, jsonType, name));
    DomainRoutines.addEffects(rowType, scope.statement);
    boolean returnsSet = name.endsWith("set");
    Routine routine =
        new Routine(
            name,
            Scalars.getTypes(arguments),
            rowType,
            Volatility.STABLE,
            false,
            false,
            JsonRows.createFunction(rowType, returnsSet));
    SetCall rows =
        returnsSet
            ? new SetCall(routine, arguments)
            : new SetCall(null, List.of(Call.create(routine, arguments)));
    Slot row = scope.statement.slots.allocate(rowType, name);
    return new BoundQuery(
        new LogicalNode.ProjectSet(
            LogicalNode.createSingleRow(), List.of(rows), List.of(row), null, true),
        ExpressionBinder.expandFields(row),
        Lockable.NONE);
  }
}
