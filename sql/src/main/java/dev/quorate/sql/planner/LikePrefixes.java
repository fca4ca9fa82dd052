package dev.quorate.sql.planner;

import dev.quorate.sql.expression.Call;
import dev.quorate.sql.expression.Compare;
import dev.quorate.sql.expression.Constant;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.function.Comparison;
import dev.quorate.sql.type.Representation;
import dev.quorate.sql.type.Types;
import java.util.List;

/** Derives index bounds from the literal prefix of a LIKE pattern. Text sorts by code point. */
final class LikePrefixes {
  private LikePrefixes() {}

  /** Returns comparisons that {@code conjunct} implies; none unless it is LIKE with a prefix. */
  static List<Scalar> deriveBounds(Scalar conjunct) {
    if (!(conjunct instanceof Call call)
        || !call.getRoutine().name().equals("~~")
        || !(call.getChildren().getLast() instanceof Constant(_, String pattern))) {
      return List.of();
    }
    Scalar operand = call.getChildren().getFirst();
    int prefixLength = 0;
    // Stopping below the surrogates keeps the increment of the last character simple.
    while (prefixLength < pattern.length()
        && "%_\\".indexOf(pattern.charAt(prefixLength)) < 0
        && pattern.charAt(prefixLength) < Character.MIN_SURROGATE - 1) {
      prefixLength++;
    }
    if (prefixLength == 0 || operand.type().getRepresentation() != Representation.STRING) {
      return List.of();
    }
    String lower = pattern.substring(0, prefixLength);
    String upper =
        lower.substring(0, prefixLength - 1) + (char) (lower.charAt(prefixLength - 1) + 1);
    return List.of(
        new Compare(
            Comparison.GREATER_OR_EQUAL, Types.TEXT, operand, new Constant(Types.TEXT, lower)),
        new Compare(Comparison.LESS, Types.TEXT, operand, new Constant(Types.TEXT, upper)));
  }
}
