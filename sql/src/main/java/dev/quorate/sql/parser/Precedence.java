package dev.quorate.sql.parser;

/** PostgreSQL's operator precedence levels, from the lowest to the highest. */
enum Precedence {
  NONE,
  OR,
  AND,
  NOT,
  IS,
  COMPARISON,
  /** {@code BETWEEN}, {@code IN}, {@code LIKE}, {@code ILIKE} and {@code SIMILAR TO}. */
  MEMBERSHIP,
  OTHER_OPERATOR,
  ADDITION,
  MULTIPLICATION,
  EXPONENTIATION,
  AT_TIME_ZONE,
  COLLATE,
  SIGN,
  CAST,
  PRIMARY;

  static Precedence ofInfixOperator(String operator) {
    return switch (operator) {
      case "=", "<>", "<", "<=", ">", ">=" -> COMPARISON;
      case "+", "-" -> ADDITION;
      case "*", "/", "%" -> MULTIPLICATION;
      case "^" -> EXPONENTIATION;
      default -> OTHER_OPERATOR;
    };
  }

  boolean isAbove(Precedence other) {
    return compareTo(other) > 0;
  }
}
