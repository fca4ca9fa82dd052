package dev.quorate.sql.planner;

import dev.quorate.sql.expression.ArrayCompare;
import dev.quorate.sql.expression.Call;
import dev.quorate.sql.expression.Coalesce;
import dev.quorate.sql.expression.Compare;
import dev.quorate.sql.expression.Constant;
import dev.quorate.sql.expression.Junction;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Simplifier;
import dev.quorate.sql.function.Comparison;
import java.util.ArrayList;
import java.util.List;

/**
 * Derives from a condition the comparisons that an index can serve. They may admit more rows than
 * the condition, which therefore remains a filter. See journal/index-bounds.md.
 */
final class ImpliedBounds {
  /** Each level factors its alternatives again, so an unlimited depth would take quadratic time. */
  private static final int MAX_DEPTH = 8;

  private ImpliedBounds() {}

  /** Returns the simplified {@code conjuncts}, followed by the conditions that they imply. */
  static List<Scalar> addBounds(List<Scalar> conjuncts) {
    return addBounds(conjuncts, 0);
  }

  /** Returns conditions that are true whenever the simplified {@code conjunct} is. */
  static List<Scalar> deriveBounds(Scalar conjunct) {
    return deriveBounds(conjunct, 0);
  }

  private static List<Scalar> addBounds(List<Scalar> conjuncts, int depth) {
    List<Scalar> extended = new ArrayList<>(conjuncts);
    conjuncts.forEach(conjunct -> extended.addAll(deriveBounds(conjunct, depth)));
    return extended;
  }

  private static List<Scalar> deriveBounds(Scalar conjunct, int depth) {
    if (depth == MAX_DEPTH) {
      return List.of();
    }
    return switch (conjunct) {
      case Call call -> PatternBounds.deriveBounds(call);
      case Compare compare -> CastBounds.deriveBounds(compare);
      case ArrayCompare compare -> CastBounds.deriveBounds(compare);
      // This is the form of IS TRUE and IS FALSE.
      case Coalesce(_, List<Scalar> operands)
          when operands.size() == 2 && operands.getLast().equals(Constant.FALSE) ->
          addBounds(Junction.getConjuncts(operands.getFirst()), depth + 1);
      case Junction or when !or.isAnd() -> deriveLeadingBound(or.operands(), depth);
      default -> List.of();
    };
  }

  /** Derives {@code a >= x} from {@code a > x OR (a = x AND ...)}. */
  private static List<Scalar> deriveLeadingBound(List<Scalar> alternatives, int depth) {
    for (Scalar alternative : List.of(alternatives.getFirst(), alternatives.getLast())) {
      if (alternative instanceof Compare strict && isStrictRange(strict)) {
        Compare equality = withComparison(strict, Comparison.EQUAL);
        if (alternatives.stream()
            .allMatch(
                other -> other.equals(strict) || Junction.getConjuncts(other).contains(equality))) {
          return addBounds(List.of(relaxRange(strict)), depth + 1);
        }
      }
    }
    return List.of();
  }

  /**
   * Returns what {@code conjunct} requires of the rows that equal the inclusive {@code limit}, if
   * it is an OR with the exclusive form of that limit. A row comparison expands to such a pair.
   */
  static List<Scalar> findTieConditions(Scalar conjunct, Compare limit) {
    if (!(conjunct instanceof Junction or) || or.isAnd()) {
      return List.of();
    }
    Compare strict =
        withComparison(
            limit, BoundIndex.getDirection(limit) > 0 ? Comparison.GREATER : Comparison.LESS);
    List<Scalar> others = new ArrayList<>(or.operands());
    return others.removeAll(List.of(strict, strict.commute())) && !others.isEmpty()
        ? addBounds(Simplifier.toConjuncts(Junction.or(others)))
        : List.of();
  }

  private static boolean isStrictRange(Compare compare) {
    return BoundIndex.getDirection(compare) != 0 && !compare.comparison().test(0);
  }

  private static Compare relaxRange(Compare strict) {
    return withComparison(
        strict,
        BoundIndex.getDirection(strict) > 0
            ? Comparison.GREATER_OR_EQUAL
            : Comparison.LESS_OR_EQUAL);
  }

  private static Compare withComparison(Compare compare, Comparison comparison) {
    return new Compare(comparison, compare.operandType(), compare.left(), compare.right());
  }
}
