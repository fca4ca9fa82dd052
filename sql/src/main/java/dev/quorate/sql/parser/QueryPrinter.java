package dev.quorate.sql.parser;

import static dev.quorate.sql.parser.ExpressionPrinter.printClause;
import static dev.quorate.sql.parser.ExpressionPrinter.printExpression;
import static dev.quorate.sql.parser.ExpressionPrinter.printList;

import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.FromItem;
import dev.quorate.sql.ast.Query;
import dev.quorate.sql.ast.SortKey;
import dev.quorate.sql.ast.TypeName;
import dev.quorate.sql.ast.Window;
import dev.quorate.sql.ast.With;
import dev.quorate.sql.error.SqlException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Prints queries. */
final class QueryPrinter {
  private QueryPrinter() {}

  static void printQuery(SqlWriter out, Query query) {
    With with = query.with();
    if (with != null) {
      out.writeList(
          with.recursive() ? "WITH RECURSIVE " : "WITH ",
          with.ctes(),
          cte -> printCte(out, cte),
          " ");
    }
    switch (query.body()) {
      case Query.Select select -> printSelect(out, select);
      case Query.Values values ->
          out.writeList("VALUES ", values.rows(), row -> printList(out, "(", row, ")"), "");
      case Query.SetOperation operation -> {
        printSetOperand(out, operation.left(), operation.operator());
        out.write(" ", operation.operator().name(), operation.all() ? " ALL " : " ");
        printSetOperand(out, operation.right(), null);
      }
    }
    printSortKeys(out, " ORDER BY ", query.orderBy());
    printClause(out, " OFFSET ", query.offset());
    printClause(out, query.withTies() ? " FETCH FIRST (" : " LIMIT ", query.limit());
    out.writeIf(query.withTies(), ") ROWS WITH TIES");
    for (Query.Locking locking : query.locking()) {
      out.write(" FOR ");
      out.writeKeywords(locking.strength());
      out.writeList(" OF ", locking.tables(), table -> out.write(Identifiers.quote(table)), "");
      if (locking.waitPolicy() != Query.WaitPolicy.WAIT) {
        out.write(" ");
        out.writeKeywords(locking.waitPolicy());
      }
    }
  }

  static void printSubquery(SqlWriter out, String prefix, Query query) {
    out.write(prefix, "(");
    printQuery(out, query);
    out.write(")");
  }

  static void printSortKeys(SqlWriter out, String prefix, List<SortKey> keys) {
    out.writeList(
        prefix,
        keys,
        key -> {
          printExpression(out, key.expression());
          out.writeIf(key.descending(), " DESC");
          out.writeIf(
              key.nullsFirst() != key.descending(),
              key.nullsFirst() ? " NULLS FIRST" : " NULLS LAST");
        },
        "");
  }

  static void printWindow(SqlWriter out, Window window) {
    String baseName = window.baseName();
    String base = baseName == null ? "" : '"' + baseName.replace("\"", "\"\"") + '"';
    if (window.isReference()) {
      out.write(base);
      return;
    }
    out.write("(", base);
    printList(out, "PARTITION BY ", window.partitionBy(), "");
    printSortKeys(
        out, window.partitionBy().isEmpty() ? "ORDER BY " : " ORDER BY ", window.orderBy());
    Window.Frame frame = window.frame();
    if (frame != null) {
      printBound(out, " " + frame.unit() + " BETWEEN", frame.start());
      printBound(out, " AND", frame.end());
      if (frame.exclusion() != Window.Exclusion.NO_OTHERS) {
        out.write(" EXCLUDE ");
        out.writeKeywords(frame.exclusion());
      }
    }
    out.write(")");
  }

  private static void printBound(SqlWriter out, String prefix, Window.Bound bound) {
    out.write(prefix);
    printClause(out, " ", bound.offset());
    out.write(" ");
    out.writeKeywords(bound.kind());
  }

  private static void printCte(SqlWriter out, With.Cte cte) {
    if (!(cte.statement() instanceof Query query)) {
      throw cte.position()
          .attachTo(SqlException.unsupported("a data-modifying statement in a stored query"));
    }
    out.write(Identifiers.quote(cte.name()));
    out.writeNames("(", cte.columnNames(), ")");
    printSubquery(
        out,
        switch (cte.materialization()) {
          case DEFAULT -> " AS ";
          case MATERIALIZED -> " AS MATERIALIZED ";
          case NOT_MATERIALIZED -> " AS NOT MATERIALIZED ";
        },
        query);
  }

  /**
   * Prints an operand, without parentheses if it is simple or is another {@code chained} operation.
   */
  private static void printSetOperand(
      SqlWriter out, Query operand, Query.@Nullable SetOperator chained) {
    boolean hasClauses =
        operand.with() != null
            || !operand.orderBy().isEmpty()
            || operand.limit() != null
            || operand.offset() != null
            || !operand.locking().isEmpty();
    if (hasClauses
        || (operand.body() instanceof Query.SetOperation operation
            && operation.operator() != chained)) {
      printSubquery(out, "", operand);
    } else {
      printQuery(out, operand);
    }
  }

  private static void printSelect(SqlWriter out, Query.Select select) {
    out.write(select.distinct() ? "SELECT DISTINCT" : "SELECT");
    printList(out, " ON (", select.distinctOn(), ")");
    out.writeList(
        " ",
        select.items(),
        item -> {
          printExpression(out, item.expression());
          if (item.alias() != null) {
            out.write(" AS ", Identifiers.quote(item.alias()));
          }
        },
        "");
    out.writeList(" FROM ", select.from(), item -> printFromItem(out, item), "");
    printClause(out, " WHERE ", select.where());
    printList(out, " GROUP BY ", select.groupBy(), "");
    printClause(out, " HAVING ", select.having());
    out.writeList(
        " WINDOW ",
        select.windows(),
        window -> {
          out.write(Identifiers.quote(window.name()), " AS ");
          printWindow(out, window.window());
        },
        "");
  }

  private static void printFromItem(SqlWriter out, FromItem item) {
    List<TypeName> columnTypes = List.of();
    switch (item) {
      case FromItem.Relation relation ->
          out.write((relation.name().isOnly() ? "ONLY " : "") + Identifiers.quote(relation.name()));
      case FromItem.Subquery subquery ->
          printSubquery(out, subquery.lateral() ? "LATERAL " : "", subquery.query());
      case FromItem.Functions functions -> {
        boolean isMultiple = functions.calls().size() > 1;
        out.writeList(
            isMultiple ? "ROWS FROM (" : "",
            functions.calls(),
            call -> printFromCall(out, call),
            isMultiple ? ")" : "");
        out.writeIf(functions.withOrdinality(), " WITH ORDINALITY");
        columnTypes = functions.columnTypes();
      }
      case FromItem.Join join -> printJoin(out, join, join.alias() != null);
    }
    FromItem.Alias alias = item.alias();
    if (alias == null) {
      return;
    }
    out.write(" ", Identifiers.quote(alias.name()));
    for (int i = 0; i < alias.columnNames().size(); i++) {
      out.write(i == 0 ? "(" : ", ", Identifiers.quote(alias.columnNames().get(i)));
      out.write(columnTypes.isEmpty() ? "" : " " + SqlPrinter.print(columnTypes.get(i)));
    }
    out.writeIf(!alias.columnNames().isEmpty(), ")");
  }

  private static void printFromCall(SqlWriter out, Expr call) {
    if (call instanceof Expr.Cast cast) {
      printClause(out, "CAST(", cast.operand());
      out.write(" AS ", SqlPrinter.print(cast.type()), ")");
    } else {
      printExpression(out, call);
    }
  }

  private static void printJoin(SqlWriter out, FromItem.Join join, boolean parenthesize) {
    out.writeIf(parenthesize, "(");
    printFromItem(out, join.left());
    out.writeIf(join.natural(), " NATURAL");
    out.writeIf(!join.natural() && join.on() == null && join.using().isEmpty(), " CROSS");
    out.write(join.type() == FromItem.JoinType.INNER ? "" : " " + join.type(), " JOIN ");
    if (join.right() instanceof FromItem.Join right && right.alias() == null) {
      printJoin(out, right, true);
    } else {
      printFromItem(out, join.right());
    }
    printClause(out, " ON ", join.on());
    out.writeNames(" USING (", join.using(), ")");
    out.writeIf(parenthesize, ")");
  }
}
