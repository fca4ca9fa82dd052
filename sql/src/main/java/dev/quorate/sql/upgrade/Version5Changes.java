package dev.quorate.sql.upgrade;

import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.QualifiedName;
import dev.quorate.sql.ast.Trees;
import dev.quorate.sql.binder.BindingTrace;
import dev.quorate.sql.binder.Collations;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.CatalogEditor;
import dev.quorate.sql.catalog.Column;
import dev.quorate.sql.catalog.Constraint;
import dev.quorate.sql.catalog.DomainType;
import dev.quorate.sql.catalog.Index;
import dev.quorate.sql.catalog.PartitionKey;
import dev.quorate.sql.catalog.RoutineCalls;
import dev.quorate.sql.catalog.RoutineDefinition;
import dev.quorate.sql.catalog.RoutineTypes;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.dml.TableExpressions;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.function.PolymorphicTypes;
import dev.quorate.sql.parser.Parser;
import dev.quorate.sql.parser.SqlPrinter;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.type.Collation;
import dev.quorate.sql.type.DataType;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Finds the stored expressions of one table whose results can differ between cluster versions 4 and
 * 5. From version 5, a routine's parameters have the collation of its arguments, and NULLIF of a
 * domain and a literal that is compared with a domain over an array have the base type.
 *
 * <p>A routine's body is bound only when it runs, so its text decides.
 */
public final class Version5Changes {
  /** The syntax of all the functions that {@code BuiltinFunctions.registerCollated} defines. */
  private static final Pattern COLLATED_OPERATION =
      Pattern.compile("lower|upper|initcap|i(?:c|cn)?like|~|regex|similar|substring");

  private final ExecutionContext context;
  private final Catalog catalog;
  private final Table table;

  Version5Changes(ExecutionContext context, Table table) {
    this.context = context.forBindingOnly();
    catalog = context.getCatalog();
    this.table = table;
  }

  /** Marks what needs a repair, in the transaction that raises the version from 4. */
  static void markResults(CatalogEditor editor, ExecutionContext context) {
    for (Catalog database : editor.getCatalog().listDatabaseCatalogs()) {
      for (Table table : database.list(Table.class)) {
        new Version5Changes(context.withCatalog(database), table).markTable(editor);
      }
    }
  }

  private void markTable(CatalogEditor editor) {
    for (Index index : table.indexes()) {
      if (index.valid() && index.getExpressions().stream().anyMatch(this::isAffected)) {
        editor.put(editor.getCatalog().getUpgradeState().withUnverifiedIndex(index.storageId()));
      }
    }
    if (Stream.concat(
            table.columns().stream()
                .filter(column -> column.generation() == Column.Generation.STORED)
                .map(Column::expression)
                .filter(Objects::nonNull),
            table.getConstraints(Constraint.Check.class).stream().map(Constraint.Check::expression))
        .anyMatch(this::isAffected)) {
      editor.put(editor.getCatalog().getUpgradeState().withVersion4Table(table.oid()));
    }
  }

  /**
   * Writes the collations of version 4 into the partition keys of the editor's database. Rows
   * cannot move to partitions that may not exist, so a key keeps its results. It also marks the
   * affected checks of domains as not valid.
   */
  public static void keepPartitionKeys(CatalogEditor editor, ExecutionContext context) {
    for (Table table : editor.getCatalog().list(Table.class)) {
      PartitionKey key = table.partitionKey();
      if (key != null) {
        Version5Changes changes =
            new Version5Changes(context.withCatalog(editor.getCatalog()), table);
        List<Index.Key> keys = key.keys().stream().map(changes::keepCollations).toList();
        if (!keys.equals(key.keys())) {
          editor.put(
              table.withPartitioning(new PartitionKey(key.strategy(), keys), table.partition()));
        }
      }
    }
    editor
        .getCatalog()
        .list(DomainType.class)
        .forEach(domain -> markChecksNotValid(editor, context, domain));
  }

  /** A dump then adds such a check after the values, which may now violate it. */
  private static void markChecksNotValid(
      CatalogEditor editor, ExecutionContext context, DomainType domain) {
    Table rules = domain.toTable();
    Version5Changes changes = new Version5Changes(context.withCatalog(editor.getCatalog()), rules);
    for (Constraint.Check check : domain.checks()) {
      if (check.validated() && changes.isAffected(check.expression())) {
        rules = rules.withConstraint(check.withValidated(false));
        editor.put(domain.withRules(rules));
      }
    }
  }

  /** Returns the OIDs of the databases that need {@link #keepPartitionKeys}. */
  public static List<Integer> listDatabasesToRewrite(Catalog catalog) {
    return catalog.listDatabaseCatalogs().stream()
        .filter(database ->
            !database.list(DomainType.class).isEmpty()
                || database.list(Table.class).stream()
                    .flatMap(table -> Stream.ofNullable(table.partitionKey()))
                    .flatMap(key -> key.getExpressions().stream())
                    .anyMatch(RoutineDefinition::mayBeCalledBy))
        .map(Catalog::getDatabaseOid)
        .toList();
  }

  /**
   * Returns whether the raise has changed {@code expression}, and its table is not yet repaired.
   */
  static boolean awaitsRepair(ExecutionContext context, Table table, String expression) {
    return context.getCatalog().getUpgradeState().version4TableOids().contains(table.oid())
        && new Version5Changes(context, table).isAffected(expression);
  }

  private boolean isAffected(String expression) {
    BindingTrace trace = new BindingTrace();
    try {
      TableExpressions expressions = new TableExpressions(context, table);
      expressions.setTrace(trace);
      var _ = expressions.compileIndexKey(Parser.parseExpression(expression));
    } catch (SqlException e) {
      if (e.getState().describesAttempt()) {
        throw e;
      }
      // Its uses report the error, which must not prevent the upgrade.
      return false;
    }
    List<RoutineDefinition> routines = RoutineCalls.findReachable(catalog, expression);
    return trace.hasOperandWithoutDomain()
        || mayDropDomain(routines)
        || ((trace.hasCollatedCall() || mayPassCollation(routines))
            && routines.stream()
                .anyMatch(routine -> COLLATED_OPERATION.matcher(getSource(routine)).find()));
  }

  /** A body can get a domain from a column, a field or another routine, without naming it. */
  private boolean mayDropDomain(List<RoutineDefinition> routines) {
    return catalog.list(DomainType.class).stream()
        .anyMatch(domain ->
            routines.stream()
                .map(Version5Changes::getSource)
                .anyMatch(source ->
                    source.contains("nullif")
                        || (domain.baseType().isArray() && source.contains("{"))));
  }

  /** Any nested or recursive call, or a parameter's default, can have another collation. */
  private static boolean mayPassCollation(List<RoutineDefinition> routines) {
    return routines.size() > 1
        || routines.stream()
            .anyMatch(routine ->
                getSource(routine).contains(routine.name().toLowerCase(Locale.ROOT))
                    || routine.parameters().stream()
                        .anyMatch(parameter -> parameter.defaultExpression() != null));
  }

  private static String getSource(RoutineDefinition routine) {
    return routine.body().source().toLowerCase(Locale.ROOT);
  }

  private Index.Key keepCollations(Index.Key key) {
    String text = key.expression();
    if (text == null || !isAffected(text)) {
      return key;
    }
    Expr rewritten =
        Trees.rewrite(
            Parser.parseExpression(text),
            node -> node instanceof Expr.FunctionCall call ? keepCollation(call) : node);
    String kept = SqlPrinter.print(rewritten);
    // No query has this expression, so none prunes the partition of a row whose key has changed.
    return key.withSource(
        isAffected(kept) ? "COALESCE(" + kept + ", " + kept + ")" : kept, key.name(), key.type());
  }

  private Expr keepCollation(Expr.FunctionCall call) {
    RoutineDefinition routine =
        catalog.find(RoutineDefinition.class, RoutineDefinition.findStoredOid(call.name()));
    // A polymorphic parameter has always had its argument's collation.
    if (routine == null
        || RoutineTypes.listParameterTypes(catalog, routine).stream()
            .anyMatch(PolymorphicTypes::isPolymorphic)) {
      return call;
    }
    Expr rewritten =
        call.withTarget(call.name(), call.arguments().stream().map(this::removeCollation).toList());
    return hasCollationC(call) && !rewritten.equals(call)
        ? addCollation(rewritten, "C")
        : rewritten;
  }

  private Expr removeCollation(Expr argument) {
    if (argument instanceof Expr.NamedArgument named) {
      return new Expr.NamedArgument(named.name(), removeCollation(named.value()), named.position());
    }
    if (argument instanceof Expr.Collate collate) {
      return removeCollation(collate.operand());
    }
    return hasCollationC(argument) ? addCollation(argument, "default") : argument;
  }

  private boolean hasCollationC(Expr value) {
    DataType type =
        Collations.deriveType(new TableExpressions(context, table).compileIndexKey(value));
    return type.getCollation() == Collation.C;
  }

  private static Expr addCollation(Expr value, String name) {
    return new Expr.Collate(value, QualifiedName.of(name), value.position());
  }
}
