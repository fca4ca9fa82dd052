package dev.quorate.sql.expression;

import dev.quorate.sql.function.Comparison;
import dev.quorate.sql.type.ArrayValue;
import dev.quorate.sql.type.DataType;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Proves that one simplified condition is true whenever another is, as for a partial index. */
public final class Implications {
  /** A longer list is not split into comparisons, because a proof takes quadratic time. */
  private static final int MAX_LIST_LENGTH = 100;

  /** Nested junctions on both sides make the search exponential, so it gives up after this. */
  private static final int MAX_STEP_COUNT = 200_000;

  private int stepCount;

  private Implications() {}

  /** Returns true only if {@code required} is true for every row for which {@code known} is. */
  public static boolean implies(Scalar known, Scalar required) {
    return new Implications().prove(normalize(known), normalize(required));
  }

  /** Splits lists, puts constants on the right, and reduces {@code b = true} to {@code b}. */
  private static Scalar normalize(Scalar condition) {
    return switch (condition) {
      case Junction _ -> Scalars.mapChildren(condition, Implications::normalize);
      case Compare compare
          when compare.left() instanceof Constant && !(compare.right() instanceof Constant) ->
          normalize(compare.commute());
      case Compare(Comparison comparison, _, Scalar left, Constant(_, Boolean bit))
          when comparison == Comparison.EQUAL || comparison == Comparison.NOT_EQUAL ->
          normalize(
              bit == (comparison == Comparison.EQUAL) ? left : Simplifier.simplify(new Not(left)));
      case ArrayCompare list -> splitList(list);
      case Not(ArrayCompare list) -> Simplifier.simplify(new Not(splitList(list)));
      default -> condition;
    };
  }

  private static Scalar splitList(ArrayCompare list) {
    Comparison comparison = list.comparison();
    if (comparison == null
        || !(list.array() instanceof Constant(DataType type, ArrayValue array))
        || array.elements().length > MAX_LIST_LENGTH) {
      return list;
    }
    List<Scalar> tests = new ArrayList<>();
    for (Object element : array.elements()) {
      Scalar value = new Constant(type.getElementType(), element);
      tests.add(new Compare(comparison, list.getOperandType(), list.operand(), value));
    }
    return Junction.create(list.isAll(), tests);
  }

  private boolean prove(Scalar known, Scalar required) {
    if (known.equals(required)
        || (known instanceof Junction all && all.isAnd() && all.operands().contains(required))) {
      return true;
    }
    if (++stepCount > MAX_STEP_COUNT) {
      return false;
    }
    if (required instanceof Junction(boolean isAnd, List<Scalar> operands) && isAnd) {
      return operands.stream().allMatch(operand -> prove(known, operand));
    }
    if (known instanceof Junction(boolean isAnd, List<Scalar> operands) && !isAnd) {
      return operands.stream().allMatch(operand -> prove(operand, required));
    }
    return (required instanceof Junction or
            && or.operands().stream().anyMatch(operand -> prove(known, operand)))
        || (known instanceof Junction and
            && and.operands().stream().anyMatch(operand -> prove(operand, required)))
        || proveAtom(known, required);
  }

  private static boolean proveAtom(Scalar known, Scalar required) {
    if (required.equals(Constant.TRUE)) {
      return true;
    }
    if (required instanceof NullTest test && test.isNegated() && !test.operand().type().isRow()) {
      return isStrictIn(known, test.operand());
    }
    return known instanceof Compare first
        && required instanceof Compare second
        && proveComparison(first, second);
  }

  /** Returns whether {@code value} is null whenever {@code input} is. */
  private static boolean isStrictIn(Scalar value, Scalar input) {
    boolean isStrict =
        value instanceof Compare || (value instanceof Call call && call.getRoutine().isStrict());
    return value.equals(input)
        || (isStrict && value.getChildren().stream().anyMatch(child -> isStrictIn(child, input)));
  }

  private static boolean proveComparison(Compare known, Compare required) {
    Compare oriented = known.left().equals(required.left()) ? known : known.commute();
    if (!oriented.left().equals(required.left())
        || known.operandType().getRepresentation() != required.operandType().getRepresentation()) {
      return false;
    }
    int order;
    if (oriented.right().equals(required.right())) {
      order = 0;
    } else if (oriented.right() instanceof Constant first
        && first.value() != null
        && required.right() instanceof Constant second
        && second.value() != null) {
      order = Integer.signum(required.operandType().compare(first.value(), second.value()));
    } else {
      return false;
    }
    // With the required bound at 0 and the known one at -2, 0 or 2, these are all relative
    // positions.
    return IntStream.rangeClosed(-3, 3)
        .allMatch(position ->
            !oriented.comparison().test(position - 2 * order)
                || required.comparison().test(position));
  }
}
