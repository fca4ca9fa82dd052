package dev.quorate.sql.binder;

/** Where an expression appears, which determines what it may contain. */
public enum Clause {
  SELECT("SELECT"),
  ORDER_BY("ORDER BY"),
  HAVING("HAVING"),
  GROUP_BY("GROUP BY"),
  WHERE("WHERE"),
  JOIN("JOIN conditions"),
  FROM("FROM clause of their own query level"),
  FROM_FUNCTION("functions in FROM"),
  LIMIT("LIMIT"),
  OFFSET("OFFSET"),
  VALUES("VALUES"),
  UPDATE("UPDATE"),
  RETURNING("RETURNING"),
  CHECK("check constraints"),
  DEFAULT("DEFAULT expressions"),
  INDEX("index expressions"),
  GENERATED("column generation expressions"),
  TRANSFORM("transform expressions"),
  CALL_ARGUMENT("CALL arguments"),
  TRIGGER_CONDITION("trigger WHEN conditions"),
  EXECUTE_PARAMETER("EXECUTE parameters");

  private final String displayName;

  Clause(String displayName) {
    this.displayName = displayName;
  }

  boolean allowsAggregates() {
    return this == SELECT || this == ORDER_BY || this == HAVING;
  }

  boolean allowsWindows() {
    return this == SELECT || this == ORDER_BY;
  }

  boolean allowsSetFunctions() {
    return this == SELECT || this == ORDER_BY || this == GROUP_BY;
  }

  boolean isStoredExpression() {
    return switch (this) {
      case CHECK, DEFAULT, INDEX, GENERATED, TRIGGER_CONDITION -> true;
      default -> false;
    };
  }

  /** Returns whether the frame is just a table row, with no slot for the state of a subquery. */
  boolean isRowExpression() {
    return compareTo(CHECK) >= 0;
  }

  @Override
  public String toString() {
    return displayName;
  }
}
