package dev.quorate.sql.binder;

import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.Query;
import dev.quorate.sql.ast.SortKey;
import dev.quorate.sql.ast.Window;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.executor.WindowCall;
import dev.quorate.sql.expression.Constructs;
import dev.quorate.sql.expression.OrderKey;
import dev.quorate.sql.expression.Routine;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Scalars;
import dev.quorate.sql.function.CastContext;
import dev.quorate.sql.function.Implementation;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.Representation;
import dev.quorate.sql.type.TypeCategory;
import dev.quorate.sql.type.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;

/** Binds a call with OVER, and its window. */
final class WindowBinder {
  private static final Window.Frame DEFAULT_FRAME =
      new Window.Frame(
          Window.FrameUnit.RANGE,
          new Window.Bound(Window.BoundKind.UNBOUNDED_PRECEDING, null),
          new Window.Bound(Window.BoundKind.CURRENT_ROW, null),
          Window.Exclusion.NO_OTHERS);

  private final Scope scope;
  private final ExpressionBinder expressions;
  private final Coercions coercions;

  WindowBinder(Scope scope, ExpressionBinder expressions) {
    this.scope = scope;
    this.expressions = expressions;
    this.coercions = scope.statement.coercions;
  }

  static void defineWindows(List<Query.NamedWindow> definitions, QueryLevel level) {
    for (Query.NamedWindow definition : definitions) {
      Window window = resolveBase(definition.window(), level);
      if (level.namedWindows.put(definition.name(), window) != null) {
        throw createError("window \"" + definition.name() + "\" is already defined");
      }
    }
  }

  private static Window resolveBase(Window window, QueryLevel level) {
    if (window.baseName() == null) {
      return window;
    }
    String description = "window \"" + window.baseName() + "\"";
    Window base = level.namedWindows.get(window.baseName());
    if (base == null) {
      throw new SqlException(SqlState.UNDEFINED_OBJECT, description + " does not exist");
    }
    if (window.isReference()) {
      return base;
    }
    if (!window.partitionBy().isEmpty()) {
      throw createError("cannot override PARTITION BY clause of " + description);
    }
    if (!window.orderBy().isEmpty() && !base.orderBy().isEmpty()) {
      throw createError("cannot override ORDER BY clause of " + description);
    }
    if (base.frame() != null) {
      throw createError("cannot copy " + description + " because it has a frame clause");
    }
    List<SortKey> order = window.orderBy().isEmpty() ? base.orderBy() : window.orderBy();
    return new Window(null, false, base.partitionBy(), order, window.frame());
  }

  Scalar bindCall(Expr.FunctionCall expr, Window over, Routine routine, List<Scalar> arguments) {
    checkCall(expr, routine);
    Window window = resolveBase(over, scope.level);
    List<Scalar> partitionKeys =
        Scalars.mapAll(
            expressions.bindAll(window.partitionBy()),
            key -> coercions.resolveKey(key, "equality"));
    List<OrderKey> order = new ArrayList<>();
    for (SortKey key : window.orderBy()) {
      Scalar value = coercions.resolveKey(expressions.bind(key.expression()), "ordering");
      order.add(new OrderKey(value, key.descending(), key.nullsFirst()));
    }
    Window.Frame frame = Objects.requireNonNullElse(window.frame(), DEFAULT_FRAME);
    if (frame.unit() == Window.FrameUnit.GROUPS && order.isEmpty()) {
      throw createError("GROUPS mode requires an ORDER BY clause");
    }
    WindowCall call =
        new WindowCall(
            routine,
            arguments,
            expr.filter() == null ? null : expressions.bindCondition(expr.filter(), "FILTER"),
            new WindowCall.Frame(
                frame.unit(),
                bindBound(frame.start(), frame.unit(), order),
                bindBound(frame.end(), frame.unit(), order),
                frame.exclusion()));
    List<Scalar> inputs = new ArrayList<>(call.getInputs());
    inputs.addAll(partitionKeys);
    inputs.addAll(OrderKey.getValues(order));
    if (QueryLevel.readsAny(inputs, scope.level.windows.values())) {
      throw createError("window function calls cannot be nested");
    }
    if (QueryLevel.readsAny(inputs, scope.level.setCalls.values())) {
      throw SqlException.unsupported("a set-returning function in a window function call");
    }
    if (scope.clause == Clause.SELECT
        && scope.level.windows.containsKey(new QueryLevel.WindowUse(partitionKeys, order, call))) {
      int number = scope.level.windows.size();
      call =
          call.mapInputs(
              input -> Constructs.createOccurrence(input, number), UnaryOperator.identity());
    }
    return scope.level.windows.computeIfAbsent(
        new QueryLevel.WindowUse(partitionKeys, order, call),
        _ -> scope.statement.slots.allocate(routine.resultType(), routine.name() + "() OVER (?)"));
  }

  private void checkCall(Expr.FunctionCall expr, Routine routine) {
    boolean isAggregate = routine.implementation() instanceof Implementation.Aggregate;
    if (!isAggregate && !(routine.implementation() instanceof Implementation.Window)) {
      throw new SqlException(
          SqlState.WRONG_OBJECT_TYPE,
          "OVER specified, but %s is not a window function nor an aggregate function"
              .formatted(routine.name()));
    }
    if (!scope.clause.allowsWindows()) {
      throw createError("window functions are not allowed in " + scope.clause);
    }
    if (expr.distinct() || !expr.orderBy().isEmpty()) {
      throw SqlException.unsupported("DISTINCT or ORDER BY in the arguments of a window function");
    }
    if (expr.filter() != null && !isAggregate) {
      throw SqlException.unsupported("FILTER with a window function that is not an aggregate");
    }
  }

  private WindowCall.Bound bindBound(
      Window.Bound bound, Window.FrameUnit unit, List<OrderKey> order) {
    if (bound.offset() == null) {
      return new WindowCall.Bound(bound.kind(), null, null, null);
    }
    ExpressionBinder offsets = new ExpressionBinder(scope.withoutSources(), Clause.OFFSET);
    if (unit != Window.FrameUnit.RANGE) {
      Scalar offset = offsets.bindOperand(bound.offset(), Types.INT8, unit.name());
      return new WindowCall.Bound(bound.kind(), offset, null, null);
    }
    if (order.size() != 1) {
      throw createError(
          "RANGE with offset PRECEDING/FOLLOWING requires exactly one ORDER BY column");
    }
    Scalar key = order.getFirst().value();
    Scalar offset =
        coercions.tryCoerce(
            offsets.bind(bound.offset()), getOffsetType(key.type()), CastContext.IMPLICIT);
    if (offset == null) {
      throw createUnsupportedRange(key.type());
    }
    // An integer key is widened, so that the limit cannot overflow.
    Scalar wideKey = key.type().isInteger() ? coercions.coerceArgument(key, Types.NUMERIC) : key;
    boolean subtracts =
        (bound.kind() == Window.BoundKind.PRECEDING) != order.getFirst().isDescending();
    Scalar limit =
        new OperatorBinder(scope, expressions)
            .applyOperator(subtracts ? "-" : "+", wideKey, offset);
    return new WindowCall.Bound(
        bound.kind(), offset, coercions.coerceArgument(wideKey, limit.type()), limit);
  }

  private static DataType getOffsetType(DataType keyType) {
    if (keyType.isInteger()) {
      return Types.INT8;
    }
    if (keyType.is(Types.NUMERIC)) {
      return Types.NUMERIC;
    }
    if (keyType.getRepresentation() == Representation.DOUBLE) {
      return Types.FLOAT8;
    }
    // The sum of a time and an interval wraps around, which a frame must not.
    if (keyType.is(Types.INTERVAL)
        || (keyType.getCategory() == TypeCategory.DATETIME && !keyType.is(Types.TIME))) {
      return Types.INTERVAL;
    }
    throw createUnsupportedRange(keyType);
  }

  private static SqlException createUnsupportedRange(DataType keyType) {
    return SqlException.unsupported(
        "RANGE with this offset for column type " + keyType.getDisplayName());
  }

  private static SqlException createError(String message) {
    return new SqlException(SqlState.WINDOWING_ERROR, message);
  }
}
