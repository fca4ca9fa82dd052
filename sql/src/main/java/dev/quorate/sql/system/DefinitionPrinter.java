package dev.quorate.sql.system;

import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.QualifiedName;
import dev.quorate.sql.ast.Query;
import dev.quorate.sql.ast.SelectItem;
import dev.quorate.sql.ast.Trees;
import dev.quorate.sql.binder.ExplicitForm;
import dev.quorate.sql.binder.NameTranslator;
import dev.quorate.sql.binder.ViewDeparser;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.Constraint;
import dev.quorate.sql.catalog.DomainType;
import dev.quorate.sql.catalog.Index;
import dev.quorate.sql.catalog.IndexMethod;
import dev.quorate.sql.catalog.Relation;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.catalog.ViewDefinition;
import dev.quorate.sql.dml.TriggerConditions;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.function.FunctionRegistry;
import dev.quorate.sql.parser.Identifiers;
import dev.quorate.sql.parser.Parser;
import dev.quorate.sql.parser.SqlPrinter;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.runtime.Notice;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Prints catalog objects as the SQL that would create them under the session's search path. */
final class DefinitionPrinter {

  private final ExecutionContext context;
  private final Catalog catalog;
  private final NameTranslator names;

  /** Whether to omit the parentheses and schema names that are not needed. */
  private final boolean pretty;

  DefinitionPrinter(ExecutionContext context, boolean pretty) {
    this.context = context.forBindingOnly();
    this.catalog = context.getCatalog();
    this.names = new NameTranslator(context.forStoredExpressions(), context);
    this.pretty = pretty;
  }

  /**
   * Prints a stored expression over the row of {@code relation}, if it has one. The expressions of
   * an index are stored as one row constructor.
   */
  String printExpression(String stored, @Nullable Relation relation) {
    ViewDefinition condition = PolicyRows.findCondition(context.getCatalog(), stored);
    if (condition != null) {
      return SqlPrinter.printDefinition(
          replaceExtensionCalls(createDeparser(condition).deparseCondition()), pretty);
    }
    return printTree(Parser.parseExpression(stored), relation, false, UnaryOperator.identity());
  }

  private String printTree(
      Expr expression, @Nullable Relation relation, boolean isCheck, UnaryOperator<Expr> finisher) {
    List<Expr> elements = expression instanceof Expr.Row row ? row.fields() : List.of(expression);
    return elements.stream()
        .map(element -> finisher.apply(expandExpression(element, relation, isCheck)))
        .map(element -> SqlPrinter.printDefinition(element, pretty))
        .collect(Collectors.joining(", "));
  }

  private Expr expandExpression(Expr expression, @Nullable Relation relation, boolean isCheck) {
    Table table = relation == null ? null : TriggerConditions.toTable(relation);
    // Only the condition of a trigger has qualified columns.
    boolean isQualified =
        Trees.findAll(expression, Expr.ColumnRef.class).stream()
            .anyMatch(column -> column.names().size() > 1);
    List<String> referenceNames =
        table == null ? List.of() : isQualified ? List.of("old", "new") : List.of(table.name());
    Expr explicit =
        tryBinding(
            () ->
                ExplicitForm.expandExpression(expression, table, referenceNames, isCheck, context),
            () -> expression);
    return replaceExtensionCalls(names.translate(PrintedConstants.normalizeAll(explicit, context)));
  }

  private ViewDeparser createDeparser(ViewDefinition view) {
    return tryBinding(
        () -> {
          Query explicit =
              PrintedConstants.normalizeAll(ExplicitForm.expandView(view, context), context);
          return new ViewDeparser(view.withQuery(SqlPrinter.print(explicit)), context);
        },
        () -> new ViewDeparser(view, context));
  }

  /** The stored text means the same, so a definition that does not bind can still be dumped. */
  static <T> T tryBinding(Supplier<T> binding, Supplier<T> fallback) {
    try {
      return binding.get();
    } catch (SqlException e) {
      if (e.getState().describesAttempt()) {
        throw e;
      }
      return fallback.get();
    }
  }

  String printIndex(Index index) {
    Table table = catalog.get(Table.class, index.tableOid());
    String keys = printKeys(table, index, false);
    String predicate = index.predicate();
    return (index.kind() == Index.Kind.NON_UNIQUE ? "CREATE INDEX " : "CREATE UNIQUE INDEX ")
        + Identifiers.quote(index.name())
        + (table.isPartitioned() ? " ON ONLY " : " ON ")
        + (pretty
            ? SystemObjectNames.formatRelation(context, table)
            : SystemObjectNames.formatQualifiedRelation(catalog, table))
        + keys
        + printIncluded(table, index)
        + printNullTreatment(index)
        + (predicate == null ? "" : " WHERE " + printExpression(predicate, table));
  }

  private String printKeys(Table table, Index index, boolean showsOperators) {
    IndexMethod method = index.method();
    StringJoiner keys = new StringJoiner(", ", " USING " + index.getMethodName() + " (", ")");
    if (method == null) {
      index.keys().forEach(key -> keys.add(printKey(table, key) + printOrder(key)));
      return keys.toString();
    }
    for (int number : method.writtenOrder()) {
      String operatorClass = method.operatorClasses().get(number);
      // PostgreSQL omits a default class.
      boolean showsClass =
          operatorClass.matches("jsonb_path_ops|inet_ops|.*_(minmax_multi|bloom)_ops");
      keys.add(
          printKey(table, index.keys().get(number))
              + (showsClass ? " " + operatorClass : "")
              + (showsOperators ? " WITH " + method.exclusionOperators().get(number) : ""));
    }
    return keys.toString();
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
              + (catalog.find(DomainType.class, table.oid()) == null
                  ? printTree(
                      Parser.parseExpression(check.expression()),
                      table,
                      true,
                      UnaryOperator.identity())
                  : printDomainCheck(check.expression(), table))
              + ")"
              + (check.noInherit() ? " NO INHERIT" : "")
              + (check.validated() ? "" : " NOT VALID");
      case Constraint.Unique unique when table.getIndex(unique.indexOid()).isExclusion() -> {
        Index index = table.getIndex(unique.indexOid());
        String predicate = index.predicate();
        yield "EXCLUDE"
            + printKeys(table, index, true)
            + printIncluded(table, index)
            + (predicate == null ? "" : " WHERE (" + printExpression(predicate, table) + ")")
            + printTiming(table.getTiming(unique));
      }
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

  /** Prints VALUE as a keyword. No literal or name contains the placeholder. */
  private String printDomainCheck(String stored, Table domain) {
    String placeholder = "\0";
    return printTree(
            Parser.parseExpression(stored),
            domain,
            true,
            condition ->
                Trees.rewrite(
                    condition,
                    node ->
                        node instanceof Expr.ColumnRef column
                            ? new Expr.ColumnRef(List.of(placeholder), column.position())
                            : node))
        .replace(Identifiers.quote(placeholder), "VALUE");
  }

  String printView(ViewDefinition view) {
    Query query;
    try {
      query = createDeparser(view).deparse();
    } catch (SqlException e) {
      if (!e.getState().describesDefinition()) {
        throw e;
      }
      // An earlier release accepted the view. An error here would fail a dump of all the data.
      context.addNotice(
          new Notice(
              Notice.Severity.WARNING,
              e.getState(),
              "view \"" + view.name() + "\" is no longer valid: " + e.getMessage()));
      return " " + view.query() + ";";
    }
    return SqlPrinter.printDefinition(replaceExtensionCalls(query), pretty) + ";";
  }

  /**
   * A dump has an empty search path and creates no extension, so it gets the name that PostgreSQL
   * has built in. Other sessions see what was written, which schema tools compare.
   */
  private <T> T replaceExtensionCalls(T tree) {
    if (!context.getSession().getSettings().getEnvironment().searchPath().stream()
        .allMatch(String::isEmpty)) {
      return tree;
    }
    T aliased =
        Trees.rewrite(
            tree,
            node ->
                node instanceof SelectItem item
                        && item.alias() == null
                        && isNamedAfterExtensionCall(item.expression())
                    ? new SelectItem(item.expression(), FunctionRegistry.EXTENSION_FUNCTION)
                    : node);
    return Trees.rewrite(
        aliased,
        node ->
            node instanceof Expr.FunctionCall call && isNamedAfterExtensionCall(call)
                ? Expr.FunctionCall.of(QualifiedName.of("gen_random_uuid"), List.of())
                : node);
  }

  private static boolean isNamedAfterExtensionCall(Expr expression) {
    return expression instanceof Expr.Cast cast
        ? isNamedAfterExtensionCall(cast.operand())
        : expression instanceof Expr.FunctionCall call
            // With an empty search path, only a user's function of that name has a schema.
            && call.name().schema() == null
            && call.name().name().equals(FunctionRegistry.EXTENSION_FUNCTION);
  }

  private String printForeignKey(Table table, Constraint.ForeignKey key) {
    Table referenced = catalog.get(Table.class, key.referencedTableOid());
    List<Integer> onDeleteColumns = key.onDeleteColumns();
    return "FOREIGN KEY "
        + printColumns(table, key.columns())
        + " REFERENCES "
        + SystemObjectNames.formatRelation(context, referenced)
        + printColumns(referenced, key.referencedColumns())
        + (key.matchFull() ? " MATCH FULL" : "")
        + printAction(" ON UPDATE ", key.onUpdate())
        + printAction(" ON DELETE ", key.onDelete())
        + (onDeleteColumns == null ? "" : " " + printColumns(table, onDeleteColumns))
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

  String printKey(Table table, Index.Key key) {
    String expression = key.expression();
    if (expression == null) {
      return printColumn(table, key.position());
    }
    Expr parsed = Parser.parseExpression(expression);
    String collation = "";
    if (parsed instanceof Expr.Collate collate && !(collate.operand() instanceof Expr.Row)) {
      parsed = collate.operand();
      collation = " COLLATE " + Identifiers.quote(collate.collation());
    }
    String text = printTree(parsed, table, false, UnaryOperator.identity());
    boolean isBare =
        parsed instanceof Expr.FunctionCall
            || parsed instanceof Expr.Conditional
            || (parsed instanceof Expr.ColumnRef && !collation.isEmpty());
    return (isBare ? text : "(" + text + ")") + collation;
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
