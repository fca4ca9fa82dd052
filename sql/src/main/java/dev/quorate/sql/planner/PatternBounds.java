package dev.quorate.sql.planner;

import dev.quorate.sql.expression.Call;
import dev.quorate.sql.expression.Compare;
import dev.quorate.sql.expression.Constant;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.function.Comparison;
import dev.quorate.sql.function.Volatility;
import dev.quorate.sql.regex.Regex;
import dev.quorate.sql.type.Representation;
import dev.quorate.sql.type.Types;
import java.util.List;

/** Derives index bounds from the literal prefix of a pattern. Text sorts by code point. */
final class PatternBounds {
  private PatternBounds() {}

  /** Returns comparisons that {@code call} implies; none unless it tests for a constant prefix. */
  static List<Scalar> deriveBounds(Call call) {
    if (call.getChildren().size() != 2
        || call.getChildren().getFirst().type().getRepresentation() != Representation.STRING
        || !(call.getChildren().getLast() instanceof Constant(_, String pattern))
        || call.getOwnVolatility() != Volatility.IMMUTABLE) {
      return List.of();
    }
    String prefix =
        switch (call.getRoutine().name()) {
          case "~~" -> findLikePrefix(pattern);
          case "~" -> Regex.findAnchoredPrefix(pattern);
          case "^@", "starts_with" -> pattern;
          default -> "";
        };
    int length = 0;
    // Stopping below the surrogates keeps the increment of the last character simple.
    while (length < prefix.length() && prefix.charAt(length) < Character.MIN_SURROGATE - 1) {
      length++;
    }
    if (length == 0) {
      return List.of();
    }
    Scalar operand = call.getChildren().getFirst();
    String lower = prefix.substring(0, length);
    String upper = lower.substring(0, length - 1) + (char) (lower.charAt(length - 1) + 1);
    return List.of(
        new Compare(
            Comparison.GREATER_OR_EQUAL, Types.TEXT, operand, new Constant(Types.TEXT, lower)),
        new Compare(Comparison.LESS, Types.TEXT, operand, new Constant(Types.TEXT, upper)));
  }

  private static String findLikePrefix(String pattern) {
    StringBuilder prefix = new StringBuilder();
    int index = 0;
    while (index < pattern.length() && "%_".indexOf(pattern.charAt(index)) < 0) {
      if (pattern.charAt(index) == '\\' && ++index == pattern.length()) {
        break;
      }
      prefix.append(pattern.charAt(index++));
    }
    return prefix.toString();
  }
}
