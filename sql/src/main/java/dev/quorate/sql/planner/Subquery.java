package dev.quorate.sql.planner;

import dev.quorate.sql.executor.Subplan;
import dev.quorate.sql.expression.Constant;
import dev.quorate.sql.expression.EvaluationContext;
import dev.quorate.sql.expression.Not;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Scalars;
import dev.quorate.sql.expression.Slot;
import dev.quorate.sql.function.Volatility;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.Types;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A subquery in an expression, before it is planned. It equals only itself. Its slots are the outer
 * ones that it reads, and no rewrite of the enclosing expression reaches into it.
 */
public final class Subquery implements Scalar {
  private final Subplan.Kind kind;
  private final DataType type;
  private final LogicalNode node;
  private final Scalar value;
  private final BitSet freeSlots;
  private final boolean hasSideEffects;
  private boolean hasRunCounter;
  private boolean mayBeSemiJoin;

  /** Kept, because BETWEEN repeats a subquery, and nested ones would be visited exponentially. */
  private @Nullable Boolean isThreadSafe;

  private @Nullable Boolean hasNestedSideEffects;

  /** {@code value} is what {@code kind} combines over the rows of {@code node}. */
  public Subquery(Subplan.Kind kind, DataType type, LogicalNode node, Scalar value) {
    this.kind = kind;
    this.type = type;
    this.node = node;
    this.value = value;
    this.mayBeSemiJoin = kind == Subplan.Kind.ANY;
    this.freeSlots =
        SlotSets.unite(
            node.getFreeSlots(),
            SlotSets.subtract(Scalars.getSlots(value), node.getProducedSlots()));
    this.hasSideEffects = node.hasSideEffects() || Scalars.isVolatile(value);
  }

  /** See {@link #mayBeSemiJoin()}. */
  public static Subquery createExists(LogicalNode node, boolean mayBeSemiJoin) {
    Subquery subquery = new Subquery(Subplan.Kind.EXISTS, Types.BOOL, node, Constant.TRUE);
    subquery.mayBeSemiJoin = mayBeSemiJoin;
    return subquery;
  }

  /** Returns whether the subquery has a syntax that PostgreSQL rechecks as a join. */
  boolean mayBeSemiJoin() {
    return mayBeSemiJoin;
  }

  /** Returns the WHERE clause of an EXISTS that PostgreSQL can join or hash, or else null. */
  @Nullable Scalar findJoinCondition() {
    return mayBeSemiJoin
            && kind == Subplan.Kind.EXISTS
            && node instanceof LogicalNode.Filter filter
            && !Scalars.isVolatile(filter.condition())
        ? filter.condition()
        : null;
  }

  /**
   * Returns the FROM clause of a NOT EXISTS that PostgreSQL joins below its row locks, or else
   * null.
   */
  static @Nullable LogicalNode findAntiJoinInput(Scalar condition) {
    if (!(condition instanceof Not(Subquery subquery))) {
      return null;
    }
    Scalar joinCondition = subquery.findJoinCondition();
    return joinCondition != null && !hidesSideEffects(joinCondition)
        ? subquery.node.getInputs().getFirst()
        : null;
  }

  /** Returns whether a subquery at any depth of {@code scalar} has side effects. */
  static boolean hidesSideEffects(Scalar scalar) {
    return Scalars.anyMatch(
        scalar, part -> part instanceof Subquery subquery && subquery.hasNestedSideEffects());
  }

  private boolean hasNestedSideEffects() {
    if (hasNestedSideEffects == null) {
      hasNestedSideEffects = hasSideEffects || hidesSideEffects(value) || hidesSideEffects(node);
    }
    return hasNestedSideEffects;
  }

  private static boolean hidesSideEffects(LogicalNode node) {
    return node.getExpressions().stream().anyMatch(Subquery::hidesSideEffects)
        || node.getInputs().stream().anyMatch(Subquery::hidesSideEffects);
  }

  /** Returns a copy that runs once for each value of {@code runCounter}, whatever it calls. */
  public Subquery withRunCounter(Slot runCounter) {
    Subquery copy = new Subquery(kind, type, node, value);
    copy.freeSlots.set(runCounter.index());
    copy.hasRunCounter = true;
    return copy;
  }

  static boolean isPartOf(Scalar scalar) {
    return Scalars.anyMatch(scalar, Subquery.class::isInstance);
  }

  /** Returns whether the partitions of a parallel plan may run this subquery. */
  boolean isThreadSafe() {
    if (isThreadSafe == null) {
      isThreadSafe =
          !hasSideEffects && ParallelPlanner.isThreadSafe(new LogicalNode.Filter(node, value));
    }
    return isThreadSafe;
  }

  Subplan.Kind getKind() {
    return kind;
  }

  LogicalNode getNode() {
    return node;
  }

  Scalar getValue() {
    return value;
  }

  @Override
  public DataType type() {
    return type;
  }

  /** The operand of ANY, which belongs to the enclosing query, is part of the value. */
  @Override
  public List<Scalar> getChildren() {
    return kind == Subplan.Kind.ANY ? List.of(value) : List.of();
  }

  @Override
  public Scalar withChildren(List<Scalar> children) {
    return children.getFirst().equals(value)
        ? this
        : new Subquery(kind, type, node, children.getFirst());
  }

  /** A subquery that reads no outer slot runs once, so its value is stable whatever it calls. */
  @Override
  public Volatility getOwnVolatility() {
    return hasSideEffects && !freeSlots.isEmpty() && !hasRunCounter
        ? Volatility.VOLATILE
        : Volatility.STABLE;
  }

  @Override
  public void collectSlots(BitSet slots) {
    slots.or(freeSlots);
  }

  @Override
  public Object evaluate(Object[] frame, EvaluationContext context) {
    throw new IllegalStateException("a subquery must be planned before it is evaluated");
  }

  @Override
  public String toString() {
    return "(SubPlan)";
  }
}
