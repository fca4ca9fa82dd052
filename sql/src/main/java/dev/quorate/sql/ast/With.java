package dev.quorate.sql.ast;

import java.util.List;

/** A {@code WITH} clause. */
public record With(boolean recursive, List<Cte> ctes) {
  public enum Materialization {
    DEFAULT,
    MATERIALIZED,
    NOT_MATERIALIZED
  }

  /** A common table expression: a query, or a data-modifying statement. */
  public record Cte(
      String name,
      List<String> columnNames,
      Materialization materialization,
      DataStatement statement,
      Position position) {}
}
