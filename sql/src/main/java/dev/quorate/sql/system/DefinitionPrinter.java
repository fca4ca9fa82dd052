package dev.quorate.sql.system;

import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.FromItem;
import dev.quorate.sql.ast.Position;
import dev.quorate.sql.ast.QualifiedName;
import dev.quorate.sql.ast.Query;
import dev.quorate.sql.ast.Trees;
import dev.quorate.sql.ast.TypeName;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.Constraint;
import dev.quorate.sql.catalog.EnumType;
import dev.quorate.sql.catalog.Index;
import dev.quorate.sql.catalog.NameResolver;
import dev.quorate.sql.catalog.Relation;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.catalog.View;
import dev.quorate.sql.parser.Identifiers;
import dev.quorate.sql.parser.Parser;
import dev.quorate.sql.parser.SqlPrinter;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.type.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Prints catalog objects as the SQL that would create them under the session's search path. */
final class DefinitionPrinter {
  private final ExecutionContext context;
  private final Catalog catalog;
  private final NameResolver storedNames;

  /** Whether to omit the parentheses and schema names that are not needed. */
  private final boolean pretty;

  DefinitionPrinter(ExecutionContext context, boolean pretty) {
    this.context = context;
    this.catalog = context.getCatalog();
    this.storedNames = NameResolver.forStoredExpressions(catalog);
    this.pretty = pretty;
  }

  /** Prints a stored expression. The expressions of an index are stored as one row constructor. */
  String printExpression(String stored) {
    Expr expression = Parser.parseExpression(stored);
    List<Expr> elements = expression instanceof Expr.Row row ? row.fields() : List.of(expression);
    return elements.stream()
        .map(element -> Trees.rewrite(element, this::translateName))
        .map(pretty ? SqlPrinter::print : SqlPrinter::printParenthesized)
        .collect(Collectors.joining(", "));
  }

  String printIndex(Index index) {
    Table table = catalog.get(Table.class, index.tableOid());
    String keys =
        index.keys().stream()
            .map(key -> printKey(table, key) + printOrder(key))
            .collect(Collectors.joining(", ", "(", ")"));
    String predicate = index.predicate();
    return (index.kind() == Index.Kind.NON_UNIQUE ? "CREATE INDEX " : "CREATE UNIQUE INDEX ")
        + Identifiers.quote(index.name())
        + " ON "
        + (pretty
            ? SystemObjectNames.formatRelation(context, table)
            : SystemObjectNames.formatQualifiedRelation(catalog, table))
        + " USING btree "
        + keys
        + printIncluded(table, index)
        + printNullTreatment(index)
        + (predicate == null ? "" : " WHERE " + printExpression(predicate));
  }

  /** Prints the one-based {@code columnNumber} of {@code index}, or nothing if there is none. */
  String printIndexColumn(Index index, int columnNumber) {
    Table table = catalog.get(Table.class, index.tableOid());
    List<String> columns =
        Stream.concat(
                index.keys().stream().map(key -> printKey(table, key)),
                index.includedColumns().stream().map(position -> printColumn(table, position)))
            .toList();
    return columnNumber >= 1 && columnNumber <= columns.size() ? columns.get(columnNumber - 1) : "";
  }

  String printConstraint(Table table, Constraint constraint) {
    return switch (constraint) {
      case Constraint.Check check ->
          "CHECK ("
              + printExpression(check.expression())
              + ")"
              + (check.validated() ? "" : " NOT VALID");
      case Constraint.Unique unique -> {
        Index index = table.getIndex(unique.indexOid());
        yield (unique.primary() ? "PRIMARY KEY" : "UNIQUE")
            + printNullTreatment(index)
            + " "
            + printColumns(table, unique.columns())
            + printIncluded(table, index)
            + printTiming(table.getTiming(unique));
      }
      case Constraint.ForeignKey key -> printForeignKey(table, key);
    };
  }

  /** Prints the query of {@code view} with the current names of the relations that it reads. */
  String printView(View view) {
    Query query =
        Trees.rewrite(
            Parser.parseQuery(view.query()),
            node ->
                node instanceof FromItem.Relation item
                    ? translateRelation(view, item)
                    : translateName(node));
    return " " + SqlPrinter.print(query) + ";";
  }

  private FromItem translateRelation(View view, FromItem.Relation item) {
    QualifiedName written = item.name();
    List<String> writtenName =
        written.schema() == null
            ? List.of(written.name())
            : List.of(written.schema(), written.name());
    View.Reference reference =
        view.references().stream()
            .filter(candidate -> candidate.writtenName().equals(writtenName))
            .findFirst()
            .orElse(null);
    if (reference == null) {
      return item;
    }
    Relation relation = catalog.get(Relation.class, reference.oid());
    QualifiedName name =
        Identifiers.parseQualifiedName(SystemObjectNames.formatRelation(context, relation));
    List<String> currentNames = new ArrayList<>();
    List<String> storedColumnNames = new ArrayList<>();
    for (int position = 0; position < reference.columnNames().size(); position++) {
      if (!relation.columns().get(position).dropped()) {
        currentNames.add(relation.columns().get(position).name());
        storedColumnNames.add(reference.columnNames().get(position));
      }
    }
    List<String> writtenAliases = item.alias() == null ? List.of() : item.alias().columnNames();
    FromItem.Alias alias =
        new FromItem.Alias(
            item.getReferenceName(),
            currentNames.equals(storedColumnNames)
                ? writtenAliases
                : Stream.concat(
                        writtenAliases.stream(),
                        storedColumnNames.stream().skip(writtenAliases.size()))
                    .toList());
    if (relation.columns().size() > reference.columnNames().size() && usesUnnamedColumns(view)) {
      String columns =
          currentNames.stream().map(Identifiers::quote).collect(Collectors.joining(", "));
      return new FromItem.Subquery(
          Parser.parseQuery("SELECT " + columns + " FROM " + Identifiers.quote(name)),
          false,
          alias);
    }
    return new FromItem.Relation(
        name, alias.equals(new FromItem.Alias(relation.name(), List.of())) ? null : alias);
  }

  /** Returns whether the text of {@code view} would take in columns that were added after it. */
  private static boolean usesUnnamedColumns(View view) {
    Query query = Parser.parseQuery(view.query());
    return !Trees.findAll(query, Expr.Star.class).isEmpty()
        || Trees.findAll(query, FromItem.Join.class).stream().anyMatch(FromItem.Join::natural);
  }

  /** Rewrites the stored name of a sequence or an enum for the session's search path. */
  private Object translateName(Object node) {
    if (node instanceof Expr.Cast cast) {
      Relation relation = SystemObjectNames.findRegclassConstant(storedNames, cast);
      return relation == null
          ? node
          : new Expr.Cast(
              new Expr.Literal(
                  Expr.LiteralKind.STRING,
                  SystemObjectNames.formatRelation(context, relation),
                  Position.NONE),
              cast.type(),
              Position.NONE);
    }
    if (node instanceof TypeName type) {
      EnumType enumType = storedNames.findEnum(type.name());
      if (enumType != null && Types.findByName(enumType.name()) == null) {
        return new TypeName(
            Identifiers.parseQualifiedName(
                SystemObjectNames.formatType(context, enumType.toDataType())),
            type.modifiers(),
            type.isArray());
      }
    }
    return node;
  }

  private String printForeignKey(Table table, Constraint.ForeignKey key) {
    Table referenced = catalog.get(Table.class, key.referencedTableOid());
    return "FOREIGN KEY "
        + printColumns(table, key.columns())
        + " REFERENCES "
        + SystemObjectNames.formatRelation(context, referenced)
        + printColumns(referenced, key.referencedColumns())
        + (key.matchFull() ? " MATCH FULL" : "")
        + printAction(" ON UPDATE ", key.onUpdate())
        + printAction(" ON DELETE ", key.onDelete())
        + printTiming(key.timing())
        + (key.validated() ? "" : " NOT VALID");
  }

  private static String printTiming(Constraint.Timing timing) {
    return switch (timing) {
      case NOT_DEFERRABLE -> "";
      case INITIALLY_IMMEDIATE -> " DEFERRABLE";
      case INITIALLY_DEFERRED -> " DEFERRABLE INITIALLY DEFERRED";
    };
  }

  private String printKey(Table table, Index.Key key) {
    String expression = key.expression();
    if (expression == null) {
      return printColumn(table, key.position());
    }
    Expr parsed = Parser.parseExpression(expression);
    boolean hasCallSyntax =
        parsed instanceof Expr.FunctionCall || parsed instanceof Expr.Conditional;
    return hasCallSyntax ? printExpression(expression) : "(" + printExpression(expression) + ")";
  }

  private static String printOrder(Index.Key key) {
    String nulls = key.nullsFirst() ? " NULLS FIRST" : " NULLS LAST";
    return (key.descending() ? " DESC" : "") + (key.nullsFirst() == key.descending() ? "" : nulls);
  }

  private static String printAction(String event, Constraint.Action action) {
    return action == Constraint.Action.NO_ACTION ? "" : event + action.name().replace('_', ' ');
  }

  private static String printIncluded(Table table, Index index) {
    return index.includedColumns().isEmpty()
        ? ""
        : " INCLUDE " + printColumns(table, index.includedColumns());
  }

  private static String printNullTreatment(Index index) {
    return index.kind() == Index.Kind.UNIQUE_NULLS_NOT_DISTINCT ? " NULLS NOT DISTINCT" : "";
  }

  private static String printColumns(Table table, List<Integer> positions) {
    return positions.stream()
        .map(position -> printColumn(table, position))
        .collect(Collectors.joining(", ", "(", ")"));
  }

  private static String printColumn(Table table, int position) {
    return Identifiers.quote(table.columns().get(position).name());
  }
}
