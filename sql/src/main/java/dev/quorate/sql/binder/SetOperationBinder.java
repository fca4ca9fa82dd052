package dev.quorate.sql.binder;

import dev.quorate.sql.ast.Query;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.executor.AggregateCall;
import dev.quorate.sql.expression.Constant;
import dev.quorate.sql.expression.Constructs;
import dev.quorate.sql.expression.Not;
import dev.quorate.sql.expression.Routine;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Scalars;
import dev.quorate.sql.expression.Slot;
import dev.quorate.sql.function.CastContext;
import dev.quorate.sql.function.Casts;
import dev.quorate.sql.planner.LogicalNode;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.Types;
import java.util.ArrayList;
import java.util.List;

/** Reduces UNION, INTERSECT and EXCEPT to concatenation and grouping. */
final class SetOperationBinder {
  private final StatementState statement;
  private final Coercions coercions;

  SetOperationBinder(Scope scope) {
    this.statement = scope.statement;
    this.coercions = statement.coercions;
  }

  BoundQuery combine(Query.SetOperation operation, BoundQuery left, BoundQuery right) {
    List<Slot> slots = allocateColumns(operation, left, right);
    LogicalNode node;
    if (operation.operator() == Query.SetOperator.UNION) {
      List<LogicalNode> inputs = new ArrayList<>(findUnionInputs(operation, left));
      if (!inputs.isEmpty() && Scalars.getTypes(slots).equals(Scalars.getTypes(left.getValues()))) {
        slots = left.getValues().stream().map(Slot.class::cast).toList();
      } else {
        inputs = new ArrayList<>(List.of(project(left, slots)));
      }
      inputs.add(project(right, slots));
      node =
          new LogicalNode.Append(inputs, hasOtherTypes(left, slots) || hasOtherTypes(right, slots));
      if (!operation.all()) {
        node = LogicalNode.createDistinct(node, slots);
      }
    } else {
      node = compareCounts(operation, project(left, slots), project(right, slots), slots);
    }
    return createResult(node, left, slots);
  }

  /** Returns whether a branch of {@code query} has a typed column that differs from its slot. */
  private static boolean hasOtherTypes(BoundQuery query, List<Slot> slots) {
    for (int index = 0; index < slots.size(); index++) {
      DataType type = query.columns().get(index).value().type();
      if (!type.is(Types.UNKNOWN)
          && type.getDeclaredOid() != slots.get(index).type().getDeclaredOid()) {
        return true;
      }
    }
    return query.node() instanceof LogicalNode.Append append && append.hasMixedTypes();
  }

  /**
   * Returns the inputs of {@code left} if it is a union that {@code union} can extend; else none.
   */
  private static List<LogicalNode> findUnionInputs(Query.SetOperation union, BoundQuery left) {
    if (!(union.left().body() instanceof Query.SetOperation)) {
      return List.of();
    }
    LogicalNode node =
        !union.all() && left.node() instanceof LogicalNode.Aggregate distinct
            ? distinct.input()
            : left.node();
    return node instanceof LogicalNode.Append append ? append.inputs() : List.of();
  }

  BoundQuery combineRecursively(
      String name, Query.SetOperation union, BoundQuery anchor, BoundQuery step, Slot workTable) {
    List<Slot> slots = allocateColumns(union, anchor, step);
    for (int i = 0; i < slots.size(); i++) {
      DataType anchorType = anchor.columns().get(i).value().type();
      DataType commonType = slots.get(i).type();
      if (!anchorType.is(commonType) || anchorType.getTypmod() != commonType.getTypmod()) {
        throw new SqlException(
                SqlState.DATATYPE_MISMATCH,
                "recursive query \"%s\" column %d has type %s in non-recursive term but type %s overall"
                    .formatted(name, i + 1, anchorType, commonType))
            .with(
                SqlException.Field.HINT,
                "Cast the output of the non-recursive term to the correct type.");
      }
    }
    LogicalNode node =
        new LogicalNode.RecursiveUnion(
            project(anchor, slots), project(step, slots), slots, workTable, !union.all());
    return createResult(node, anchor, slots);
  }

  private static BoundQuery createResult(LogicalNode node, BoundQuery left, List<Slot> slots) {
    List<BoundColumn> columns = new ArrayList<>();
    for (Slot slot : slots) {
      columns.add(BoundColumn.of(left.columns().get(columns.size()).name(), slot));
    }
    return new BoundQuery(node, columns, Lockable.forbid("UNION/INTERSECT/EXCEPT"));
  }

  private List<Slot> allocateColumns(
      Query.SetOperation operation, BoundQuery left, BoundQuery right) {
    String construct = operation.operator().name();
    if (left.columns().size() != right.columns().size()) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR,
          "each " + construct + " query must have the same number of columns");
    }
    List<Slot> slots = new ArrayList<>();
    for (BoundColumn column : left.columns()) {
      List<Scalar> values = List.of(column.value(), right.columns().get(slots.size()).value());
      DataType type = Casts.selectCommonType(Scalars.getTypes(values), construct);
      slots.add(statement.slots.allocate(Collations.applyTo(type, values), column.name()));
      if (!operation.all() || operation.operator() != Query.SetOperator.UNION) {
        coercions.resolveKey(slots.getLast(), "equality");
      }
    }
    return slots;
  }

  private LogicalNode project(BoundQuery query, List<Slot> slots) {
    List<Scalar> values = new ArrayList<>();
    for (BoundColumn column : query.columns()) {
      values.add(
          coercions.coerce(column.value(), slots.get(values.size()).type(), CastContext.IMPLICIT));
    }
    return new LogicalNode.Project(query.node(), slots, values);
  }

  /** Counts the copies of each distinct row on both sides, and repeats it as often as is due. */
  private LogicalNode compareCounts(
      Query.SetOperation operation, LogicalNode left, LogicalNode right, List<Slot> slots) {
    Slot isLeft = statement.slots.allocate(Types.BOOL, "is_left");
    LogicalNode tagged =
        new LogicalNode.Append(
            List.of(
                new LogicalNode.Project(left, List.of(isLeft), List.of(Constant.TRUE)),
                new LogicalNode.Project(right, List.of(isLeft), List.of(Constant.FALSE))));
    Routine count = Routine.of(statement.functions.resolveFunction("count", List.of()));
    List<AggregateCall> calls =
        List.of(
            new AggregateCall(count, List.of(), false, List.of(), isLeft),
            new AggregateCall(count, List.of(), false, List.of(), new Not(isLeft)));
    List<Slot> counts =
        List.of(
            statement.slots.allocate(Types.INT8, "left_count"),
            statement.slots.allocate(Types.INT8, "right_count"));
    boolean isIntersect = operation.operator() == Query.SetOperator.INTERSECT;
    boolean keepsDuplicates = operation.all();
    Scalar copyCount =
        Constructs.createCall(
            operation.operator().name(),
            Types.INT8,
            List.copyOf(counts),
            (_, values) ->
                countCopies(isIntersect, keepsDuplicates, (Long) values[0], (Long) values[1]));
    return new LogicalNode.Repeat(
        new LogicalNode.Aggregate(tagged, slots, List.of(), calls, counts), copyCount);
  }

  private static long countCopies(
      boolean isIntersect, boolean keepsDuplicates, long leftCount, long rightCount) {
    long left = keepsDuplicates ? leftCount : Math.min(leftCount, 1);
    return isIntersect ? Math.min(left, rightCount) : Math.max(left - rightCount, 0);
  }
}
