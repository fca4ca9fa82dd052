package dev.quorate.sql.parser;

import static dev.quorate.sql.parser.ExpressionPrinter.printClause;
import static dev.quorate.sql.parser.ExpressionPrinter.printExpression;
import static dev.quorate.sql.parser.ExpressionPrinter.printList;

import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.FromItem;
import dev.quorate.sql.ast.Query;
import dev.quorate.sql.ast.SortKey;
import dev.quorate.sql.ast.Trees;
import dev.quorate.sql.ast.TypeName;
import dev.quorate.sql.ast.Window;
import dev.quorate.sql.ast.With;
import dev.quorate.sql.error.SqlException;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Prints queries. */
final class QueryPrinter {
  private QueryPrinter() {}

  static void printQuery(SqlWriter out, Query query) {
    int outerLevel = out.indentLevel;
    if (query.with() != null) {
      printWith(out, query.with());
    }
    if (!(query.body() instanceof Query.SetOperation)) {
      out.indentLevel += SqlWriter.CLAUSE_INDENT;
      out.writeIf(!out.isCompact(), " ");
    }
    switch (query.body()) {
      case Query.Select select -> printSelect(out, select);
      case Query.Values values ->
          out.writeList("VALUES ", values.rows(), row -> printValuesRow(out, row), "");
      case Query.SetOperation operation -> printSetOperation(out, operation);
    }
    if (!query.orderBy().isEmpty()) {
      out.startClause(1, "ORDER BY ");
      out.writeList("", query.orderBy(), key -> printSortKey(out, key), "");
    }
    printCondition(out, 0, "OFFSET ", query.offset());
    printCondition(out, 0, query.withTies() ? "FETCH FIRST (" : "LIMIT ", query.limit());
    out.writeIf(query.withTies(), ") ROWS WITH TIES");
    for (Query.Locking locking : query.locking()) {
      out.startClause(0, "FOR ");
      out.writeKeywords(locking.strength());
      out.writeList(" OF ", locking.tables(), table -> out.write(Identifiers.quote(table)), "");
      if (locking.waitPolicy() != Query.WaitPolicy.WAIT) {
        out.write(" ");
        out.writeKeywords(locking.waitPolicy());
      }
    }
    out.indentLevel = outerLevel;
  }

  static void printSubquery(SqlWriter out, String prefix, Query query, boolean showsColumnNames) {
    out.write(prefix, "(");
    printNested(out, query, showsColumnNames);
    out.write(")");
  }

  private static void printNested(SqlWriter out, Query query, boolean showsColumnNames) {
    boolean outerShowsNames = out.showsColumnNames;
    out.showsColumnNames = showsColumnNames;
    printQuery(out, query);
    out.showsColumnNames = outerShowsNames;
  }

  private static void printCondition(
      SqlWriter out, int offset, String keyword, @Nullable Expr expression) {
    if (expression != null) {
      out.startClause(offset, keyword);
      printExpression(out, expression);
    }
  }

  private static void printValuesRow(SqlWriter out, List<Expr> row) {
    for (int index = 0; index < row.size(); index++) {
      printClause(out, index == 0 ? "(" : out.isCompact() ? ", " : ",", row.get(index));
    }
    out.write(")");
  }

  /** PostgreSQL encloses a key of a query that could be taken for ROLLUP or CUBE. */
  private static void printKey(SqlWriter out, Expr key) {
    boolean isEnclosed =
        switch (key) {
          case Expr.ColumnRef _, Expr.Literal _, Expr.GroupingSet _, Expr.Row _ -> false;
          case Expr.FunctionCall _ -> !out.isCompact();
          case Expr.Cast cast when !cast.type().name().name().equals("text") -> !out.isCompact();
          default -> out.style == SqlWriter.Style.PRETTY;
        };
    printList(out, isEnclosed ? "(" : "", List.of(key), isEnclosed ? ")" : "");
  }

  private static void printSortKey(SqlWriter out, SortKey key) {
    printKey(out, key.expression());
    out.writeIf(key.descending(), " DESC");
    out.writeIf(
        key.nullsFirst() != key.descending(), key.nullsFirst() ? " NULLS FIRST" : " NULLS LAST");
  }

  static void printSortKeys(SqlWriter out, String prefix, List<SortKey> keys) {
    out.writeList(prefix, keys, key -> printSortKey(out, key), "");
  }

  static void printWindow(SqlWriter out, Window window) {
    String baseName = window.baseName();
    // A name such as "rows" is unreserved, but would begin a frame.
    String base =
        baseName == null
            ? ""
            : !out.isCompact() && !Set.of("partition", "range", "rows", "groups").contains(baseName)
                ? Identifiers.quote(baseName)
                : '"' + baseName.replace("\"", "\"\"") + '"';
    if (window.isReference()) {
      out.write(base);
      return;
    }
    out.write("(", base);
    String separator = out.isCompact() || base.isEmpty() ? "" : " ";
    out.writeList(separator + "PARTITION BY ", window.partitionBy(), key -> printKey(out, key), "");
    printSortKeys(
        out, (window.partitionBy().isEmpty() ? separator : " ") + "ORDER BY ", window.orderBy());
    Window.Frame frame = window.frame();
    if (frame != null) {
      boolean isFirst =
          base.isEmpty() && window.partitionBy().isEmpty() && window.orderBy().isEmpty();
      printBound(
          out, (isFirst && !out.isCompact() ? "" : " ") + frame.unit() + " BETWEEN", frame.start());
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

  private static void printWith(SqlWriter out, With with) {
    out.indentLevel += SqlWriter.CLAUSE_INDENT;
    out.writeIf(!out.isCompact(), " ");
    out.writeList(
        with.recursive() ? "WITH RECURSIVE " : "WITH ", with.ctes(), cte -> printCte(out, cte), "");
    out.indentLevel -= SqlWriter.CLAUSE_INDENT;
    out.breakLine(0, " ");
  }

  private static void printCte(SqlWriter out, With.Cte cte) {
    if (!(cte.statement() instanceof Query query)) {
      throw cte.position()
          .attachTo(SqlException.unsupported("a data-modifying statement in a stored query"));
    }
    out.write(Identifiers.quote(cte.name()));
    out.writeNames("(", cte.columnNames(), ")");
    out.write(
        switch (cte.materialization()) {
          case DEFAULT -> " AS (";
          case MATERIALIZED -> " AS MATERIALIZED (";
          case NOT_MATERIALIZED -> " AS NOT MATERIALIZED (";
        });
    out.breakLine(0, "");
    printNested(out, query, true);
    out.breakLine(0, "");
    out.write(")");
  }

  private static void printSetOperation(SqlWriter out, Query.SetOperation operation) {
    boolean isChain =
        operation.left().body() instanceof Query.SetOperation left
            && left.operator() == operation.operator()
            && (left.all() == operation.all() || out.isCompact());
    boolean isIndented = printSetOperand(out, operation.left(), isChain, out.showsColumnNames);
    if (!isIndented) {
      out.breakLine(0, "");
    }
    out.writeIf(isIndented || out.isCompact(), " ");
    out.write(operation.operator().name(), operation.all() ? " ALL " : " ");
    if (!isBareSetOperation(operation.right())) {
      out.breakLine(0, "");
    }
    var _ = printSetOperand(out, operation.right(), false, false);
  }

  /** Returns whether {@code operand} is a nested set operation, which has lines of its own. */
  private static boolean printSetOperand(
      SqlWriter out, Query operand, boolean isChain, boolean showsColumnNames) {
    if (!operand.equals(Query.of(operand.body()))) {
      printSubquery(out, "", operand, showsColumnNames);
      return false;
    }
    if (isChain || !isBareSetOperation(operand)) {
      printNested(out, operand, showsColumnNames);
      return false;
    }
    out.write("(");
    out.indentLevel += SqlWriter.CLAUSE_INDENT;
    out.breakLine(0, "");
    printNested(out, operand, showsColumnNames);
    out.indentLevel -= SqlWriter.CLAUSE_INDENT;
    out.breakLine(0, "");
    out.write(")");
    return true;
  }

  private static boolean isBareSetOperation(Query query) {
    return query.body() instanceof Query.SetOperation && query.equals(Query.of(query.body()));
  }

  private static void printSelect(SqlWriter out, Query.Select select) {
    out.write(select.distinct() ? "SELECT DISTINCT" : "SELECT");
    out.writeList(" ON (", select.distinctOn(), key -> printKey(out, key), ")");
    out.writeLines(
        select.items(),
        item -> {
          printExpression(out, item.expression());
          if (item.alias() != null
              && (out.isCompact() || out.showsColumnNames || !item.alias().equals("?column?"))) {
            out.write(" AS ", Identifiers.quote(item.alias()));
          }
        });
    if (!select.from().isEmpty()) {
      out.startClause(2, "FROM");
      out.writeLines(
          select.from(), item -> printFromItem(out, item, !item.equals(select.from().getFirst())));
    }
    printCondition(out, 1, "WHERE ", select.where());
    if (!select.groupBy().isEmpty()) {
      out.startClause(1, "GROUP BY ");
      out.writeList("", select.groupBy(), key -> printKey(out, key), "");
    }
    printCondition(out, 0, "HAVING ", select.having());
    if (!select.windows().isEmpty()) {
      out.startClause(1, "WINDOW ");
    }
    out.writeList(
        "",
        select.windows(),
        window -> {
          out.write(Identifiers.quote(window.name()), " AS ");
          printWindow(out, window.window());
        },
        "");
  }

  private static void printFromItem(SqlWriter out, FromItem item, boolean followsItem) {
    List<TypeName> columnTypes = List.of();
    switch (item) {
      case FromItem.Relation relation ->
          out.write((relation.name().isOnly() ? "ONLY " : "") + Identifiers.quote(relation.name()));
      case FromItem.Subquery subquery ->
          printSubquery(out, subquery.lateral() ? "LATERAL " : "", subquery.query(), true);
      case FromItem.Functions functions -> {
        out.writeIf(
            followsItem
                && !out.isCompact()
                && !Trees.findAll(functions, Expr.ColumnRef.class).isEmpty(),
            "LATERAL ");
        boolean isMultiple = functions.calls().size() > 1;
        out.writeList(
            isMultiple ? (out.isCompact() ? "ROWS FROM (" : "ROWS FROM(") : "",
            functions.calls(),
            call -> printFromCall(out, call),
            isMultiple ? ")" : "");
        out.writeIf(functions.withOrdinality(), " WITH ORDINALITY");
        columnTypes = functions.columnTypes();
      }
      case FromItem.Join join ->
          printJoin(out, join, join.alias() != null || out.style == SqlWriter.Style.PARENTHESIZED);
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
    } else if (call instanceof Expr.FunctionCall function) {
      // Not all of the keyword syntax is valid here.
      ExpressionPrinter.printCall(out, function);
    } else {
      printExpression(out, call);
    }
  }

  private static void printJoin(SqlWriter out, FromItem.Join join, boolean parenthesize) {
    out.writeIf(parenthesize, "(");
    printFromItem(out, join.left(), false);
    out.breakLine(SqlWriter.ITEM_INDENT + 1 - SqlWriter.CLAUSE_INDENT, " ");
    out.writeIf(join.natural(), "NATURAL ");
    out.writeIf(!join.natural() && join.on() == null && join.using().isEmpty(), "CROSS ");
    out.write(join.type() == FromItem.JoinType.INNER ? "" : join.type() + " ", "JOIN ");
    if (join.right() instanceof FromItem.Join right && right.alias() == null) {
      printJoin(out, right, true);
    } else {
      printFromItem(out, join.right(), true);
    }
    if (join.on() != null) {
      boolean isEnclosed = out.style == SqlWriter.Style.PARENTHESIZED;
      printList(out, isEnclosed ? " ON (" : " ON ", List.of(join.on()), isEnclosed ? ")" : "");
    }
    out.writeNames(" USING (", join.using(), ")");
    out.writeIf(parenthesize, ")");
  }
}
