package dev.quorate.sql.binder;

import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.FromItem;
import dev.quorate.sql.ast.Query;
import dev.quorate.sql.ast.Trees;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.NameResolver;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.catalog.ViewDefinition;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Scalars;
import dev.quorate.sql.parser.Parser;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.type.DataType;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What the names in the text of a view denote, as the binder resolves them. A node is identified by
 * its offset in that text.
 */
final class ResolvedNames {
  /**
   * A reference to a column of {@code source}, or to its whole row if {@code column} is null.
   *
   * @param source null for a column that has only an unqualified name, such as one of USING
   */
  record Name(@Nullable Source source, @Nullable String column) {}

  /** Calls in FROM. {@code rowType} is null unless there is one, with a composite result. */
  record FunctionSource(Source source, @Nullable DataType rowType) {}

  final NullIfCasts nullIfCasts;

  private final @Nullable MergedColumnReferences mergedColumns;
  private final Query query;
  private final List<BoundColumn> outputs;
  private final Map<Integer, Source> relations = new HashMap<>();
  private final Map<Integer, FunctionSource> functions = new HashMap<>();
  private final Map<Integer, Name> references = new HashMap<>();
  private final Map<Integer, Scalar> columnValues = new HashMap<>();
  private final Map<Integer, List<Name>> expansions = new HashMap<>();
  private final IdentityHashMap<FromItem.Join, List<String>> joinColumns = new IdentityHashMap<>();
  private final Set<Table> groupedTables = new LinkedHashSet<>();
  private final List<List<String>> positionalNames = new ArrayList<>();
  private boolean hasPositionalColumns;

  /**
   * Binds {@code view} without checking privileges, and without binding the views that it reads.
   */
  ResolvedNames(ViewDefinition view, ExecutionContext context) {
    this(view, context, null);
  }

  ResolvedNames(
      ViewDefinition view,
      ExecutionContext context,
      @Nullable MergedColumnReferences mergedColumns) {
    this(Parser.parseQuery(view.query()), createScope(view, context), mergedColumns);
  }

  /** {@code scope} is from {@link #createScope}. */
  ResolvedNames(Query query, Scope scope, @Nullable MergedColumnReferences mergedColumns) {
    this.mergedColumns = mergedColumns;
    this.query = query;
    scope.level.tree = query;
    scope.statement.resolvedNames = this;
    nullIfCasts = scope.statement.nullIfCasts;
    hasPositionalColumns =
        Trees.findAll(query, FromItem.Join.class).stream()
            .anyMatch(join -> join.alias() != null && !join.alias().columnNames().isEmpty());
    outputs = QueryBinder.bindQuery(query, scope).columns();
  }

  static Scope createScope(ViewDefinition view, ExecutionContext context) {
    ExecutionContext stored = context.forStoredExpressions();
    NameResolver resolver =
        stored
            .createResolver()
            .forView(view.withAcl(view.acl().withOwner(Catalog.BOOTSTRAP_ROLE_OID)));
    ModificationPlanner noModifications =
        (_, _, _) -> {
          throw new IllegalStateException("view " + view.name() + " modifies rows");
        };
    return new Binder(stored, resolver, List.of(), noModifications).createScope();
  }

  /** Returns the names that {@code join} matches. Only the instance that was bound has them. */
  @Nullable List<String> findJoinColumns(FromItem.Join join) {
    return joinColumns.get(join);
  }

  void recordJoinColumns(FromItem.Join join, List<String> columnNames) {
    joinColumns.put(join, List.copyOf(columnNames));
  }

  Query getQuery() {
    return query;
  }

  List<DataType.Field> getOutputs() {
    return outputs.stream()
        .map(output -> new DataType.Field(output.name(), output.value().type()))
        .toList();
  }

  void resolveUnknownOutputs(Scope scope) {
    var _ =
        Scalars.mapAll(BoundColumn.getValues(outputs), scope.statement.coercions::resolveUnknown);
  }

  List<String> getOutputNames() {
    return outputs.stream().map(BoundColumn::name).toList();
  }

  Collection<Source> getRelations() {
    return relations.values();
  }

  /** Returns null if {@code item} names a common table expression. */
  @Nullable Source findRelation(FromItem.Relation item) {
    return relations.get(item.name().position().offset());
  }

  /** Returns the meaning of a whole row or of a column that can be qualified, or else null. */
  @Nullable Name findReference(Expr expression) {
    return references.get(expression.position().offset());
  }

  /** Returns whether the text refers to the whole row of any source called {@code sourceName}. */
  boolean usesWholeRow(String sourceName) {
    return references.values().stream()
        .anyMatch(name ->
            name.column() == null
                && name.source() != null
                && sourceName.equals(name.source().name()));
  }

  /** Returns what {@code column} was bound to. */
  @Nullable Scalar findValue(Expr.ColumnRef column) {
    return columnValues.get(column.position().offset());
  }

  /** Returns the columns of a star in a list, or null if one of them has no unambiguous name. */
  @Nullable List<Name> findExpansion(Expr.Star star) {
    return expansions.get(star.position().offset());
  }

  List<String> getExpandedColumnNames() {
    return expansions.values().stream().flatMap(List::stream).map(Name::column).toList();
  }

  /** Returns whether the text would take in added columns even with its stars expanded. */
  boolean hasPositionalColumns() {
    return hasPositionalColumns;
  }

  /** Returns the lists of names that the text selects by position, and not by name. */
  List<List<String>> getPositionalNames() {
    return positionalNames;
  }

  /** Records that the text takes {@code columns} by position. */
  void recordPositionalUse(List<BoundColumn> columns) {
    positionalNames.add(columns.stream().map(BoundColumn::name).toList());
  }

  FunctionSource getFunction(FromItem.Functions item) {
    return Objects.requireNonNull(functions.get(item.calls().getFirst().position().offset()));
  }

  /** {@code columns} are those of {@code item} before its alias renames them. */
  void recordFunction(FromItem.Functions item, FunctionSource function, List<BoundColumn> columns) {
    functions.put(item.calls().getFirst().position().offset(), function);
    FromItem.Alias alias = item.alias();
    boolean usesAll =
        Trees.findAll(query, FromItem.Join.class).stream()
            .anyMatch(join ->
                join.natural() || (join.alias() != null && !join.alias().columnNames().isEmpty()));
    if (function.rowType() != null) {
      // ViewDeparser.keepFunctionColumns maintains these aliases.
      recordPositionalUse(usesAll ? function.source().columns() : List.of());
      return;
    }
    int count = usesAll ? columns.size() : alias == null ? 0 : alias.columnNames().size();
    recordPositionalUse(columns.stream().limit(count).toList());
  }

  Set<Table> getGroupedTables() {
    return groupedTables;
  }

  /** Records that the text reads an ungrouped column of a table whose primary key is grouped. */
  void recordGroupedTable(Source source) {
    groupedTables.add((Table) Objects.requireNonNull(source.relation()));
  }

  void recordRelation(FromItem.Relation item, Source source) {
    relations.put(item.name().position().offset(), source);
  }

  void recordExpression(Expr expression, boolean expandsStar, Scope scope) {
    if (mergedColumns != null) {
      mergedColumns.recordExpression(expression, expandsStar, scope);
    }
    int offset = expression.position().offset();
    if (expression instanceof Expr.ColumnRef column) {
      columnValues.put(offset, scope.resolveColumn(column.names()).value());
    }
    switch (expression) {
      case Expr.Star star when expandsStar -> recordExpansion(star, scope);
      case Expr.Star star -> recordWholeRow(offset, scope.resolveSource(star.qualifier()), scope);
      case Expr.ColumnRef(List<String> names, _) when names.size() > 1 ->
          references.put(
              offset,
              new Name(scope.resolveSource(names.subList(0, names.size() - 1)), names.getLast()));
      case Expr.ColumnRef(List<String> names, _)
          when scope.findVisibleColumn(names.getLast()) == null ->
          recordWholeRow(offset, scope.resolveSource(names), scope);
      case Expr.ColumnRef column -> recordOwner(column, scope);
      default -> {}
    }
  }

  /** Records the source of an unqualified column, unless a nearer source has its name. */
  private void recordOwner(Expr.ColumnRef reference, Scope scope) {
    BoundColumn column = scope.resolveColumn(reference.names());
    List<String> sourceNames = new ArrayList<>();
    for (Scope level = scope; level != null; level = level.parent) {
      level.sources.forEach(source -> sourceNames.add(source.name()));
      for (Source source : level.sources) {
        if (source.name() != null
            && hasUniqueName(source.columns(), column)
            && Collections.frequency(sourceNames, source.name()) == 1) {
          references.put(reference.position().offset(), new Name(source, column.name()));
          return;
        }
      }
    }
  }

  private void recordWholeRow(int offset, Source source, Scope scope) {
    references.put(offset, new Name(source, null));
    hasPositionalColumns |= !scope.hasRelationRow(source);
  }

  private void recordExpansion(Expr.Star star, Scope scope) {
    List<Source> sources = scope.sources;
    if (!star.qualifier().isEmpty()) {
      sources = List.of(scope.resolveSource(star.qualifier()));
      references.put(star.position().offset(), new Name(sources.getFirst(), null));
    }
    List<BoundColumn> columns = scope.expandStar(star.qualifier());
    recordPositionalUse(columns);
    List<Name> names = new ArrayList<>();
    for (BoundColumn column : columns) {
      Source owner =
          sources.stream()
              .filter(source -> source.name() != null && hasUniqueName(source.columns(), column))
              .findFirst()
              .orElse(null);
      if (owner == null && !(star.qualifier().isEmpty() && hasUniqueName(columns, column))) {
        hasPositionalColumns = true;
        return;
      }
      names.add(new Name(owner, column.name()));
    }
    expansions.put(star.position().offset(), names);
  }

  private static boolean hasUniqueName(List<BoundColumn> columns, BoundColumn column) {
    return columns.stream()
        .filter(candidate -> candidate.name().equals(column.name()))
        .toList()
        .equals(List.of(column));
  }
}
