package dev.quorate.sql.binder;

import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.FromItem;
import dev.quorate.sql.ast.Position;
import dev.quorate.sql.ast.QualifiedName;
import dev.quorate.sql.ast.Query;
import dev.quorate.sql.ast.SelectItem;
import dev.quorate.sql.ast.Trees;
import dev.quorate.sql.ast.TypeName;
import dev.quorate.sql.ast.With;
import dev.quorate.sql.binder.ResolvedNames.Name;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.Column;
import dev.quorate.sql.catalog.Relation;
import dev.quorate.sql.catalog.Schema;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.catalog.ViewDefinition;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.Texts;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Turns the stored text of a view into a query that means the same in the present catalog.
 *
 * <p>The text keeps the names that it was written with. Each relation gets aliases that restore
 * those names, so every name resolves as it did. Stars are expanded, and a column that was added
 * later gets an alias that nothing uses.
 */
public final class ViewDeparser {
  private record RelationName(@Nullable String referenceName, int oid) {}

  private final ViewDefinition view;
  private final ExecutionContext context;
  private final ResolvedNames names;

  /** Every name that an alias of an added column must differ from. */
  private final Set<String> usedNames = new HashSet<>();

  private final Map<RelationName, String> newReferenceNames = new HashMap<>();
  private final boolean hasNaturalJoin;

  /** The references to a whole row that became stars, which no list may expand. */
  private final Set<Integer> wholeRowOffsets = new HashSet<>();

  /** These override {@link #newReferenceNames}. The slots of its columns identify a source. */
  private final Map<List<BoundColumn>, String> namesBySourceColumns = new HashMap<>();

  public ViewDeparser(ViewDefinition view, ExecutionContext context) {
    this.view = view;
    this.context = context;
    names = new ResolvedNames(view, context);
    List<FromItem.Join> joins = Trees.findAll(names.getQuery(), FromItem.Join.class);
    hasNaturalJoin = joins.stream().anyMatch(FromItem.Join::natural);
    joins.forEach(join -> usedNames.addAll(join.using()));
    Trees.findAll(names.getQuery(), Expr.ColumnRef.class)
        .forEach(reference -> usedNames.addAll(reference.names()));
    usedNames.addAll(names.getExpandedColumnNames());
    for (Source source : names.getRelations()) {
      source.columns().forEach(column -> usedNames.add(column.name()));
    }
    // Relations of one name in different schemas can share a FROM clause, but not an alias.
    Map<String, Integer> firstOidsByName = new HashMap<>();
    for (ViewDefinition.Reference reference : view.references()) {
      String name = reference.writtenName().getLast();
      if (firstOidsByName.computeIfAbsent(name, _ -> reference.oid()) != reference.oid()) {
        newReferenceNames.put(new RelationName(name, reference.oid()), createUnusedName(name));
      }
    }
  }

  /**
   * What a change to the fields of a row type must leave as it is.
   *
   * @param positionalNames the columns and fields that stars and lists of aliases stand for
   */
  public record Binding(List<DataType.Field> outputs, List<List<String>> positionalNames) {}

  /** Binds the query, or throws the error of doing so. */
  public static Binding bindView(ViewDefinition view, ExecutionContext context) {
    ResolvedNames names = new ResolvedNames(view, context);
    return new Binding(names.getOutputs(), names.getPositionalNames());
  }

  /** Returns the tables whose primary keys make the GROUP BY clauses of {@code view} valid. */
  public static Set<Table> findGroupedTables(ViewDefinition view, ExecutionContext context) {
    try {
      return view.query().contains(" GROUP BY ")
          ? new ResolvedNames(view, context).getGroupedTables()
          : Set.of();
    } catch (SqlException e) {
      if (e.getState() == SqlState.QUERY_CANCELED) {
        throw e;
      }
      // An earlier release let the key be dropped. That must not make the catalog unreadable.
      return Set.of();
    }
  }

  /** Returns the query for the search path of the session, with the view's column names. */
  public Query deparse() {
    Query query = Trees.rewrite(names.getQuery(), this::rewriteNode);
    return renameOutputs(
        new NameTranslator(context.forStoredExpressions(), context).translate(query));
  }

  /**
   * Returns the condition of a policy for the search path of the session. Its table can have no
   * aliases, so the references to it get the present names.
   */
  public Expr deparseCondition() {
    Query.Select select = (Query.Select) names.getQuery().body();
    Expr condition = Objects.requireNonNull(select.where());
    Source table =
        Objects.requireNonNull(names.findRelation((FromItem.Relation) select.from().getFirst()));
    String tableName = Objects.requireNonNull(table.relation()).name();
    for (Source source : names.getRelations()) {
      if (source.equals(table) || tableName.equals(source.name())) {
        namesBySourceColumns.put(
            source.relationColumns(),
            source.equals(table) ? tableName : createUnusedName(tableName));
      }
    }
    Set<Integer> nestedOffsets =
        Trees.findAll(Trees.findAll(condition, Query.class), Expr.ColumnRef.class).stream()
            .map(column -> column.position().offset())
            .collect(Collectors.toSet());
    List<Scalar> values = BoundColumn.getValues(table.relationColumns());
    Expr renamed =
        Trees.rewrite(
            condition,
            node -> {
              if (!(node instanceof Expr.ColumnRef column
                  && values.contains(names.findValue(column)))) {
                return rewriteNode(node);
              }
              String name =
                  table.relationColumns().get(values.indexOf(names.findValue(column))).name();
              return new Expr.ColumnRef(
                  nestedOffsets.contains(column.position().offset())
                      ? List.of(tableName, name)
                      : List.of(name),
                  column.position());
            });
    return new NameTranslator(context.forStoredExpressions(), context).translate(renamed);
  }

  /**
   * Returns the stored query without the aliases of the columns that are about to be dropped.
   *
   * @param isDropped tests the OID of a relation and the position of one of its columns
   */
  public Query removeColumnAliases(BiPredicate<Integer, Integer> isDropped) {
    return Trees.rewrite(
        names.getQuery(),
        node ->
            node instanceof FromItem.Relation item ? removeColumnAliases(item, isDropped) : node);
  }

  private FromItem removeColumnAliases(
      FromItem.Relation item, BiPredicate<Integer, Integer> isDropped) {
    Source source = names.findRelation(item);
    FromItem.Alias alias = item.alias();
    if (source == null || alias == null) {
      return item;
    }
    List<String> aliases =
        source.columns().stream()
            .limit(alias.columnNames().size())
            .filter(column -> !isDropped.test(column.relationOid(), column.position()))
            .map(BoundColumn::name)
            .toList();
    return new FromItem.Relation(item.name(), new FromItem.Alias(alias.name(), aliases));
  }

  /**
   * Returns the stored query for the catalog {@code next}, in which row types that its functions
   * return may have other fields. Aliases keep the old names, and stars the old columns. It is null
   * if no such type changes.
   */
  public @Nullable Query keepFunctionColumns(Catalog next) {
    if (Trees.findAll(names.getQuery(), FromItem.Functions.class).stream()
        .allMatch(item -> keepColumns(item, next) == null)) {
      return null;
    }
    return Trees.rewrite(
        expandStars(),
        node ->
            node instanceof FromItem.Functions item
                ? Objects.requireNonNullElse(keepColumns(item, next), item)
                : node);
  }

  /** Returns the stored query with the columns of its stars. */
  public Query expandStars() {
    return Trees.rewrite(
        names.getQuery(),
        node -> node instanceof Expr.Row || node instanceof Query.Body ? rewriteNode(node) : node);
  }

  /** Returns null if the columns of {@code item} are the same in {@code next}. */
  private @Nullable FromItem keepColumns(FromItem.Functions item, Catalog next) {
    ResolvedNames.FunctionSource function = names.getFunction(item);
    int typeOid = function.rowType() == null ? 0 : function.rowType().getOid();
    Relation old = context.getCatalog().find(Relation.class, typeOid);
    Relation changed = next.find(Relation.class, typeOid);
    if (old == null
        || changed == null
        || old.getRowType().getFields().equals(changed.getRowType().getFields())) {
      return null;
    }
    List<BoundColumn> columns = function.source().columns();
    List<String> aliases = new ArrayList<>();
    for (int position : changed.getLivePositions()) {
      int index = old.getLivePositions().indexOf(position);
      String name = changed.columns().get(position).name();
      boolean isTaken =
          usedNames.contains(name)
              || columns.stream().map(BoundColumn::name).anyMatch(name::equals);
      aliases.add(index >= 0 ? columns.get(index).name() : isTaken ? createUnusedName(name) : name);
    }
    if (item.withOrdinality()) {
      aliases.add(columns.getLast().name());
    }
    for (BoundColumn column : columns) {
      // Without its column, the name could denote one of an outer query.
      if (!aliases.contains(column.name())
          && Trees.findAll(names.getQuery(), Expr.ColumnRef.class).stream()
              .anyMatch(reference -> reference.names().equals(List.of(column.name())))) {
        throw new SqlException(
            SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
            "cannot drop column %s of %s because the definition of \"%s\" depends on it"
                .formatted(column.name(), old.name(), view.name()));
      }
    }
    String referenceName = getReferenceName(function.source());
    FromItem aliased =
        new FromItem.Functions(
            item.calls(),
            item.withOrdinality(),
            new FromItem.Alias(referenceName, aliases),
            item.columnTypes());
    List<String> keptNames =
        columns.stream().map(BoundColumn::name).filter(aliases::contains).toList();
    // That row is a record of the columns that the view was created with, and not the row type.
    return item.withOrdinality()
            && names.usesWholeRow(referenceName)
            && keptNames.size() < aliases.size()
            && Set.copyOf(aliases).size() == aliases.size()
        ? selectColumns(aliased, referenceName, keptNames)
        : aliased;
  }

  private static FromItem selectColumns(FromItem item, String name, List<String> columnNames) {
    List<SelectItem> items =
        columnNames.stream()
            .map(column ->
                new SelectItem(new Expr.ColumnRef(List.of(name, column), Position.NONE), null))
            .toList();
    Query.Select select =
        new Query.Select(false, List.of(), items, List.of(item), null, List.of(), null, List.of());
    return new FromItem.Subquery(Query.of(select), true, new FromItem.Alias(name, List.of()));
  }

  private Object rewriteNode(Object node) {
    return switch (node) {
      case FromItem.Relation item -> rewriteRelation(item);
      case FromItem.Functions item -> addColumnAliases(item);
      case Query query when query.body() instanceof Query.Select select ->
          OutputNames.replaceKeys(query, select, names);
      case Expr.ColumnRef column when findRowRelation(column) != null -> {
        wholeRowOffsets.add(column.position().offset());
        yield new Expr.Star(requalify(column, column.names()), column.position());
      }
      case Expr.ColumnRef column ->
          new Expr.ColumnRef(requalify(column, column.names()), column.position());
      case Expr.Star star -> new Expr.Star(requalify(star, star.qualifier()), star.position());
      case Expr.Row row -> new Expr.Row(expandStars(row.fields()), row.position());
      case Query.Values values ->
          new Query.Values(values.rows().stream().map(this::expandStars).toList());
      case Query.Select select ->
          replaceItems(select, select.items().stream().flatMap(this::expandItem).toList());
      default -> node;
    };
  }

  private FromItem addColumnAliases(FromItem.Functions item) {
    Source source = names.getFunction(item).source();
    return new FromItem.Functions(
        item.calls(),
        item.withOrdinality(),
        new FromItem.Alias(
            Objects.requireNonNull(source.name()),
            source.columns().stream().map(BoundColumn::name).toList()),
        item.columnTypes());
  }

  private Stream<SelectItem> expandItem(SelectItem item) {
    if (!(item.expression() instanceof Expr.Star star)) {
      return Stream.of(
          item.alias() == null ? item : OutputNames.nameItem(item.expression(), item.alias()));
    }
    String alias =
        wholeRowOffsets.contains(star.position().offset())
            ? Objects.requireNonNullElse(item.alias(), getWrittenName(star))
            : null;
    return expandStar(star).map(column -> new SelectItem(column, alias));
  }

  private String getWrittenName(Expr wholeRow) {
    return Objects.requireNonNull(
        Objects.requireNonNull(Objects.requireNonNull(names.findReference(wholeRow)).source())
            .name());
  }

  /** Returns the relation whose row type {@code reference} has, if it is a whole row. */
  private @Nullable Relation findRowRelation(Expr reference) {
    Name name = names.findReference(reference);
    Relation relation =
        name == null || name.column() != null || name.source() == null
            ? null
            : name.source().relation();
    return relation != null && relation.hasRowType() && !names.hasPositionalColumns()
        ? relation
        : null;
  }

  private List<String> requalify(Expr reference, List<String> writtenParts) {
    Name name = names.findReference(reference);
    return name == null ? writtenParts : getParts(name);
  }

  private List<Expr> expandStars(List<Expr> row) {
    return row.stream().flatMap(this::expandStar).toList();
  }

  private Stream<Expr> expandStar(Expr expression) {
    if (expression instanceof Expr.Star
        && wholeRowOffsets.contains(expression.position().offset())) {
      Relation relation = Objects.requireNonNull(findRowRelation(expression));
      QualifiedName name =
          QualifiedName.of(
              context.getCatalog().get(Schema.class, relation.schemaOid()).name(), relation.name());
      return Stream.of(
          new Expr.Cast(expression, new TypeName(name, List.of(), false), Position.NONE));
    }
    List<Name> columns = expression instanceof Expr.Star star ? names.findExpansion(star) : null;
    return columns == null
        ? Stream.of(expression)
        : columns.stream().map(name -> new Expr.ColumnRef(getParts(name), Position.NONE));
  }

  private List<String> getParts(Name name) {
    return Stream.of(name.source() == null ? null : getReferenceName(name.source()), name.column())
        .filter(Objects::nonNull)
        .toList();
  }

  private String getReferenceName(Source source) {
    int oid = source.relation() == null ? 0 : source.relation().oid();
    return namesBySourceColumns.getOrDefault(
        source.relationColumns(),
        newReferenceNames.getOrDefault(
            new RelationName(source.name(), oid), Objects.requireNonNull(source.name())));
  }

  private FromItem rewriteRelation(FromItem.Relation item) {
    Source source = names.findRelation(item);
    if (source == null || source.relation() == null) {
      return item;
    }
    QualifiedName name = getPresentName(source.relation()).withOnly(item.name().isOnly());
    List<String> presentNames = source.relationColumns().stream().map(BoundColumn::name).toList();
    List<String> aliases =
        new ArrayList<>(source.columns().stream().map(BoundColumn::name).toList());
    if (names.hasPositionalColumns() && aliases.size() < presentNames.size()) {
      return new FromItem.Subquery(
          selectColumns(presentNames.subList(0, aliases.size()), new FromItem.Relation(name, null)),
          false,
          new FromItem.Alias(getReferenceName(source), aliases));
    }
    for (String added : presentNames.subList(aliases.size(), presentNames.size())) {
      aliases.add(hasNaturalJoin || usedNames.contains(added) ? createUnusedName(added) : added);
    }
    if (aliases.equals(presentNames)) {
      aliases.clear();
    }
    String referenceName = getReferenceName(source);
    return new FromItem.Relation(
        name,
        aliases.isEmpty() && referenceName.equals(name.name())
            ? null
            : new FromItem.Alias(referenceName, aliases));
  }

  /** Qualifies the name unless the search path finds it and no WITH query can hide it. */
  private QualifiedName getPresentName(Relation relation) {
    boolean isVisible =
        context.createResolver().isVisible(relation)
            && Trees.findAll(names.getQuery(), With.Cte.class).stream()
                .noneMatch(cte -> cte.name().equals(relation.name()));
    return QualifiedName.of(
        isVisible ? null : context.getCatalog().get(Schema.class, relation.schemaOid()).name(),
        relation.name());
  }

  private String createUnusedName(String base) {
    for (int number = 1; ; number++) {
      String name = base + "_" + number;
      if (!Texts.truncateName(name).equals(name)) {
        // A prefix survives the truncation.
        name = Texts.truncateName("_" + number + "_" + base);
      }
      boolean isPresentName =
          names.getRelations().stream()
              .flatMap(source -> source.relationColumns().stream())
              .map(BoundColumn::name)
              .anyMatch(name::equals);
      if (!isPresentName && !view.query().contains(name) && usedNames.add(name)) {
        return name;
      }
    }
  }

  /** A dump has no column list, so the query must give the view's columns their names. */
  private Query renameOutputs(Query query) {
    List<String> viewNames = view.columns().stream().map(Column::name).toList();
    Query renamed = OutputNames.tryRenameOutputs(query, names.getOutputNames(), viewNames);
    if (renamed != null) {
      return renamed;
    }
    return names.getOutputNames().equals(viewNames)
        ? query
        : selectColumns(
            viewNames,
            new FromItem.Subquery(query, false, new FromItem.Alias(view.name(), viewNames)));
  }

  static Query selectColumns(List<String> columnNames, FromItem from) {
    List<SelectItem> items =
        columnNames.stream()
            .map(name -> new SelectItem(new Expr.ColumnRef(List.of(name), Position.NONE), null))
            .toList();
    return Query.of(
        new Query.Select(false, List.of(), items, List.of(from), null, List.of(), null, List.of()));
  }

  static Query.Select replaceItems(Query.Select select, List<SelectItem> items) {
    return new Query.Select(
        select.distinct(),
        select.distinctOn(),
        items,
        select.from(),
        select.where(),
        select.groupBy(),
        select.having(),
        select.windows());
  }
}
