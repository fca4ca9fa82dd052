package dev.quorate.sql.binder;

import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.FromItem;
import dev.quorate.sql.ast.TypeName;
import dev.quorate.sql.catalog.Column;
import dev.quorate.sql.catalog.Relation;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.executor.SetCall;
import dev.quorate.sql.expression.Call;
import dev.quorate.sql.expression.Case;
import dev.quorate.sql.expression.Constant;
import dev.quorate.sql.expression.Constructs;
import dev.quorate.sql.expression.NullTest;
import dev.quorate.sql.expression.Relabel;
import dev.quorate.sql.expression.Routine;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Scalars;
import dev.quorate.sql.expression.Slot;
import dev.quorate.sql.function.CastContext;
import dev.quorate.sql.function.JsonArrays;
import dev.quorate.sql.planner.LogicalNode;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * {@code jsonb_to_record(set)}, {@code jsonb_populate_record(set)} and their {@code json} forms, in
 * FROM.
 */
final class JsonRecords {
  private final Scope scope;
  private final String functionName;
  private final DataType jsonType;

  private JsonRecords(Scope scope, String functionName) {
    this.scope = scope;
    this.functionName = functionName;
    this.jsonType = functionName.startsWith("jsonb") ? Types.JSONB : Types.JSON;
  }

  /** Returns null if {@code item} is another function. Each column is a member of an object. */
  static @Nullable BoundQuery tryBindFunction(FromItem.Functions item, Scope scope) {
    boolean hasDefinitions = !item.columnTypes().isEmpty();
    if (item.calls().size() == 1
        && !item.withOrdinality()
        && item.calls().getFirst() instanceof Expr.FunctionCall call) {
      String name = call.name().name();
      List<Expr> arguments = call.arguments();
      if (hasDefinitions && arguments.size() == 1 && name.matches("jsonb?_to_record(set)?")) {
        return new JsonRecords(scope, name)
            .bindRows(resolveDefinitions(item, scope), arguments.getFirst());
      }
      if (!hasDefinitions
          && arguments.size() == 2
          && name.matches("jsonb?_populate_record(set)?")) {
        return new JsonRecords(scope, name)
            .bindRows(resolveRowType(call, scope), arguments.getLast());
      }
    }
    if (hasDefinitions) {
      throw SqlException.unsupported(
          "a column definition list, other than for json_to_record(set) and jsonb_to_record(set),");
    }
    return null;
  }

  private static List<Column> resolveDefinitions(FromItem.Functions item, Scope scope) {
    List<Column> columns = new ArrayList<>();
    for (String name : Objects.requireNonNull(item.alias()).columnNames()) {
      columns.add(
          Column.of(name, scope.resolver.resolveType(item.columnTypes().get(columns.size()))));
    }
    return columns;
  }

  /** Returns the columns of the relation in the first argument, {@code NULL::relation}. */
  private static List<Column> resolveRowType(Expr.FunctionCall call, Scope scope) {
    if (!(call.arguments().getFirst() instanceof Expr.Cast(Expr.Literal base, TypeName type, _))
        || base.kind() != Expr.LiteralKind.NULL
        || type.isArray()) {
      throw SqlException.unsupported(
          call.name().name() + " with a base other than NULL::table_name");
    }
    Relation relation = scope.resolver.findRelation(type.name());
    if (relation == null) {
      throw new SqlException(
          SqlState.UNDEFINED_OBJECT, "row type \"" + type.name() + "\" does not exist");
    }
    return relation.getLivePositions().stream().map(relation.columns()::get).toList();
  }

  private BoundQuery bindRows(List<Column> definitions, Expr argument) {
    Scalar document = new ExpressionBinder(scope).bindOperand(argument, jsonType, functionName);
    SetCall objects =
        functionName.endsWith("set")
            ? new SetCall(resolveFunction("array_elements", List.of(document)), List.of(document))
            : new SetCall(null, List.of(document));
    Slot object = scope.statement.slots.allocate(jsonType, functionName);
    LogicalNode node =
        new LogicalNode.ProjectSet(
            LogicalNode.createSingleRow(), List.of(objects), List.of(object), null);
    Scalar isObject =
        Constructs.createCall(
            "is_object",
            Types.BOOL,
            List.of(callFunction("typeof", object)),
            (_, kinds) -> checkObject(kinds[0]));
    List<BoundColumn> columns = new ArrayList<>();
    for (Column column : definitions) {
      Scalar name = new Constant(Types.TEXT, column.name());
      columns.add(BoundColumn.of(column.name(), bindMember(object, name, column.type())));
    }
    return new BoundQuery(new LogicalNode.Filter(node, isObject), columns, Lockable.NONE);
  }

  private boolean checkObject(@Nullable Object kind) {
    if (kind != null && !kind.equals("object")) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "cannot call " + functionName + " on a JSON " + kind + " in place of an object");
    }
    return true;
  }

  private Scalar bindMember(Slot object, Scalar name, DataType type) {
    Scalar text = callFunction("extract_path_text", object, name);
    Scalar member = callFunction("extract_path", object, name);
    Scalar value;
    if (type.is(Types.JSON) || type.is(Types.JSONB)) {
      value = scope.statement.coercions.coerce(member, type, CastContext.EXPLICIT);
    } else if (type.isArray()) {
      value = bindArray(member, type);
    } else {
      value = parseText(text, type);
    }
    // The text is null for a JSON null too.
    return new Case(type, null, List.of(new NullTest(text, true), value), new Constant(type, null));
  }

  private Scalar bindArray(Scalar member, DataType type) {
    Scalar literal =
        Constructs.createCall(
            "array_literal_" + type.getName(),
            Types.TEXT,
            List.of(member),
            (_, values) ->
                values[0] == null
                    ? null
                    : JsonArrays.toArrayLiteral(values[0], type.getElementType()));
    return parseText(literal, type);
  }

  private Scalar parseText(Scalar text, DataType type) {
    return scope.statement.coercions.coerce(
        new Relabel(Types.UNKNOWN, text), type, CastContext.ASSIGNMENT);
  }

  private Scalar callFunction(String suffix, Scalar... arguments) {
    return Call.create(resolveFunction(suffix, List.of(arguments)), List.of(arguments));
  }

  private Routine resolveFunction(String suffix, List<Scalar> arguments) {
    return Routine.of(
        scope.statement.functions.resolveFunction(
            jsonType.getName() + "_" + suffix, Scalars.getTypes(arguments)));
  }
}
