package dev.quorate.sql.ast;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** An element of {@code FROM} or {@code USING}. */
public sealed interface FromItem {
  @Nullable Alias alias();

  /** {@code AS name (columnNames)}. */
  record Alias(String name, List<String> columnNames) {}

  /** A table, view, sequence or common table expression. */
  record Relation(QualifiedName name, @Nullable Alias alias) implements FromItem {
    /** Returns the name by which the statement's columns refer to this relation. */
    public String getReferenceName() {
      return alias == null ? name.name() : alias.name();
    }
  }

  record Subquery(Query query, boolean lateral, Alias alias) implements FromItem {}

  /**
   * Function calls in {@code FROM}, which are always lateral.
   *
   * @param calls one call, or several for {@code ROWS FROM} and for {@code unnest(a, b)}, which
   *     becomes {@code unnest(a), unnest(b)}; an element may be any expression with call syntax
   * @param columnTypes the types of a column definition list, whose names are in {@code alias}
   */
  record Functions(
      List<Expr> calls, boolean withOrdinality, @Nullable Alias alias, List<TypeName> columnTypes)
      implements FromItem {}

  enum JoinType {
    INNER,
    LEFT,
    RIGHT,
    FULL
  }

  /** A join. {@code CROSS JOIN} is an inner join with no condition. */
  record Join(
      JoinType type,
      FromItem left,
      FromItem right,
      boolean natural,
      @Nullable Expr on,
      List<String> using,
      @Nullable Alias alias)
      implements FromItem {}
}
