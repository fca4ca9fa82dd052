package dev.quorate.sql.binder;

import dev.quorate.sql.ast.Position;
import dev.quorate.sql.ast.QualifiedName;
import dev.quorate.sql.catalog.ClusterVersion;
import dev.quorate.sql.catalog.NameResolver;
import dev.quorate.sql.catalog.Relation;
import dev.quorate.sql.catalog.Schema;
import dev.quorate.sql.catalog.ViewDefinition;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.expression.Case;
import dev.quorate.sql.expression.Constant;
import dev.quorate.sql.expression.Constructs;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Scalars;
import dev.quorate.sql.expression.Slot;
import dev.quorate.sql.parser.Identifiers;
import dev.quorate.sql.planner.BoundTable;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.Types;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The names that an expression can see, and the clause that it is in. It is immutable. */
public final class Scope {
  private static final Set<String> SYSTEM_COLUMNS = Set.of("ctid", "xmin", "xmax", "cmin", "cmax");

  final StatementState statement;
  final NameResolver resolver;
  final @Nullable Scope parent;
  final QueryLevel level;
  final List<Source> sources;
  final Clause clause;

  private Scope(
      StatementState statement,
      NameResolver resolver,
      @Nullable Scope parent,
      QueryLevel level,
      List<Source> sources,
      Clause clause) {
    this.statement = statement;
    this.resolver = resolver;
    this.parent = parent;
    this.level = level;
    this.sources = sources;
    this.clause = clause;
  }

  static Scope createRoot(StatementState statement, NameResolver resolver) {
    return new Scope(statement, resolver, null, new QueryLevel(), List.of(), Clause.FROM);
  }

  /** Returns this scope with the columns of {@code table} added. */
  public Scope withTable(BoundTable table) {
    return withSources(List.of(Source.ofTable(table, resolver)));
  }

  /** Returns the scope of a nested query. */
  Scope createChild() {
    return new Scope(statement, resolver, this, new QueryLevel(), List.of(), Clause.FROM);
  }

  Scope withClause(Clause newClause) {
    return new Scope(statement, resolver, parent, level, sources, newClause);
  }

  /**
   * Returns whether an operand keeps a domain where PostgreSQL gives it the base type. It does in
   * the definitions of tables and of earlier views, because stored keys, values and column types
   * depend on the result. Before cluster version 5 it does in every routine, which an index's
   * function can call.
   */
  boolean keepsOperandDomain() {
    if (resolver.usesBaseTypes()) {
      return false;
    }
    return clause.isStoredExpression()
        || statement.definesView
        || resolver.isForStoredText()
        || statement.literals.isInStoredText()
        || (statement.variables != null
            && (statement.variables.keepsOperandDomain()
                || !resolver.getCatalog().getClusterVersion().isAtLeast(ClusterVersion.V5)));
  }

  Scope withoutSources() {
    return new Scope(statement, resolver, parent, level, List.of(), clause);
  }

  Scope withSources(List<Source> added) {
    for (Source source : added) {
      for (Source existing : sources) {
        if (haveConflictingNames(source, existing)) {
          throw new SqlException(
              SqlState.DUPLICATE_ALIAS,
              "table name \"" + source.name() + "\" specified more than once");
        }
      }
    }
    List<Source> combined = new ArrayList<>(sources);
    combined.addAll(added);
    return new Scope(statement, resolver, parent, level, combined, clause);
  }

  /** Relations of one name in different schemas do not conflict. */
  private boolean haveConflictingNames(Source first, Source second) {
    Relation relation = first.relation();
    Relation other = second.relation();
    return first.name() != null
        && first.name().equals(second.name())
        && !(relation != null
            && other != null
            && relation.oid() != other.oid()
            && (isInView()
                || (relation.name().equals(first.name()) && other.name().equals(first.name()))));
  }

  /** The text of a view was valid when it was created, whatever has been renamed since. */
  private boolean isInView() {
    return resolver != statement.resolver || statement.resolvedNames != null;
  }

  /** Returns whether each slot that {@code value} reads is a column of an enclosing query. */
  boolean readsOnlyOuterColumns(Scalar value) {
    BitSet localSlots = Scalars.getSlots(value);
    for (Scope outer = parent; outer != null && !localSlots.isEmpty(); outer = outer.parent) {
      for (Source source : outer.sources) {
        localSlots.andNot(Scalars.getSlots(BoundColumn.getValues(source.columns())));
      }
    }
    return localSlots.isEmpty();
  }

  @Nullable CteBinding findCte(String name) {
    CteBinding cte = level.ctes.get(name);
    return cte != null || parent == null ? cte : parent.findCte(name);
  }

  BoundColumn resolveColumn(List<String> names) {
    String name = names.getLast();
    if (names.size() > 1) {
      Source source = resolveSource(names.subList(0, names.size() - 1));
      BoundColumn column = findColumn(List.of(source), name, true);
      if (column == null) {
        throw createUndefinedColumn(name, String.join(".", names));
      }
      return column;
    }
    BoundColumn column = findVisibleColumn(name);
    if (column != null) {
      return column;
    }
    Source source = findSource(names);
    if (source == null) {
      throw createUndefinedColumn(name, "\"" + name + "\"");
    }
    return BoundColumn.of(name, bindWholeRow(source));
  }

  @Nullable BoundColumn findVisibleColumn(String name) {
    BoundColumn column = findLocalColumn(name);
    return column != null || parent == null ? column : parent.findVisibleColumn(name);
  }

  /** Returns the column {@code name} of this query level, ignoring outer ones. */
  @Nullable BoundColumn findLocalColumn(String name) {
    return findColumn(sources, name, false);
  }

  Source resolveSource(List<String> qualifier) {
    Source source = findSource(qualifier);
    if (source == null) {
      throw new SqlException(
          SqlState.UNDEFINED_TABLE,
          "missing FROM-clause entry for table \"" + qualifier.getLast() + "\"");
    }
    return source;
  }

  /** Returns the columns of {@code qualifier.*}, or of {@code *} if it is empty. */
  List<BoundColumn> expandStar(List<String> qualifier) {
    List<BoundColumn> columns = new ArrayList<>();
    if (!qualifier.isEmpty()) {
      columns.addAll(resolveSource(qualifier).columns());
    } else if (sources.isEmpty()) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "SELECT * with no tables specified is not valid");
    } else {
      for (Source source : sources) {
        if (!source.isQualifiedOnly()) {
          columns.addAll(source.columns());
        }
      }
    }
    statement.planSize.addColumns(columns.size());
    columns.forEach(this::recordUse);
    return columns;
  }

  Scalar bindWholeRow(Source source) {
    if (source.relation() != null) {
      recordRelationUse(source.relation().oid());
      source.relationColumns().forEach(this::checkRead);
    }
    List<BoundColumn> columns = source.relationColumns();
    if (!hasRelationRow(source)) {
      columns = source.columns();
      columns.forEach(this::recordUse);
    }
    List<Scalar> values = BoundColumn.getValues(columns);
    if (source.isScalar()) {
      return values.getFirst();
    }
    statement.planSize.addColumns(columns.size());
    List<String> names = columns.stream().map(BoundColumn::name).toList();
    Relation relation = source.relation();
    boolean hasRowType =
        relation != null
            && relation.hasRowType()
            && !statement.context.usesVersion3Results()
            && names.equals(source.relationColumns().stream().map(BoundColumn::name).toList());
    DataType rowType =
        relation != null && hasRowType
            ? relation.getRowType()
            : statement.rowTypesByColumns.get(values);
    Scalar row =
        rowType == null
            ? Constructs.createRow(names, values)
            : Constructs.createRow(rowType, values);
    return source.presence() == null
        ? row
        : new Case(
            row.type(), null, List.of(source.presence(), row), new Constant(row.type(), null));
  }

  /**
   * Returns whether the whole row of {@code source} has the present columns of its relation, as in
   * PostgreSQL. Text that selects a field of a row needs the columns by the names that it knows.
   */
  boolean hasRelationRow(Source source) {
    if (parent != null) {
      return parent.hasRelationRow(source);
    }
    return source.relation() != null && !level.selectsField();
  }

  void recordUse(BoundColumn column) {
    if (column.relationOid() != 0) {
      recordRelationUse(column.relationOid()).set(column.position());
      checkRead(column);
    }
  }

  private void checkRead(BoundColumn column) {
    ColumnReads reads = ColumnReads.find(this, column);
    if (reads != null) {
      reads.recordColumns(List.of(column.position()));
    }
  }

  private void recordSystemColumn(Source source, Relation relation) {
    recordRelationUse(relation.oid());
    source.relationColumns().stream()
        .limit(1)
        .map(column -> ColumnReads.find(this, column))
        .filter(Objects::nonNull)
        .forEach(ColumnReads::recordSystemColumn);
  }

  /** Records a read of a row of the relation, and returns the positions of its used columns. */
  private BitSet recordRelationUse(int relationOid) {
    return resolver == statement.resolver
        ? statement.usedColumns.computeIfAbsent(relationOid, _ -> new BitSet())
        : new BitSet();
  }

  private @Nullable Source findSource(List<String> qualifier) {
    Source found = null;
    for (Source source : sources) {
      if (qualifier.getLast().equals(source.name()) && isInSchema(source, qualifier)) {
        if (found != null) {
          throw new SqlException(
              SqlState.AMBIGUOUS_ALIAS, "table reference \"" + source.name() + "\" is ambiguous");
        }
        found = source;
      }
    }
    return found != null || parent == null ? found : parent.findSource(qualifier);
  }

  private boolean isInSchema(Source source, List<String> qualifier) {
    if (qualifier.size() == 1) {
      return true;
    }
    Relation relation = source.relation();
    String schemaName = qualifier.get(qualifier.size() - 2);
    ViewDefinition.Reference reference =
        resolver.findViewReference(QualifiedName.of(schemaName, qualifier.getLast()));
    if (reference == null) {
      reference = resolver.findViewReference(QualifiedName.of(qualifier.getLast()));
    }
    if (reference != null) {
      return relation != null && relation.oid() == reference.oid();
    }
    // A stored view has passed this check, and its database may since have another name.
    resolver.getCatalog().requireOwnName(Identifiers.toQualifiedName(qualifier, Position.NONE));
    Schema schema = resolver.getCatalog().findSchema(schemaName);
    return schema != null && relation != null && relation.schemaOid() == schema.oid();
  }

  private @Nullable BoundColumn findColumn(
      List<Source> candidates, String name, boolean isQualified) {
    BoundColumn found = null;
    List<Source> relationSources = new ArrayList<>(1);
    for (Source source : candidates) {
      if (source.isQualifiedOnly() && !isQualified) {
        continue;
      }
      if (source.relation() != null) {
        relationSources.add(source);
      }
      for (BoundColumn column : source.columns()) {
        if (column.name().equals(name)) {
          if (found != null) {
            throw new SqlException(
                SqlState.AMBIGUOUS_COLUMN, "column reference \"" + name + "\" is ambiguous");
          }
          found = column;
        }
      }
    }
    Relation onlyRelation =
        relationSources.size() == 1 ? relationSources.getFirst().relation() : null;
    if (found != null) {
      recordUse(found);
    } else if (onlyRelation != null && name.equals("tableoid")) {
      recordSystemColumn(relationSources.getFirst(), onlyRelation);
      return BoundColumn.of(
          name,
          Objects.requireNonNullElse(
              relationSources.getFirst().partitionOid(),
              new Constant(Types.OID, (long) onlyRelation.oid())));
    } else if (onlyRelation != null && name.equals("xmax")) {
      recordSystemColumn(relationSources.getFirst(), onlyRelation);
      Slot xmax = statement.xmaxBySource.get(relationSources.getFirst());
      return xmax == null ? null : BoundColumn.of(name, xmax);
    }
    return found;
  }

  private static SqlException createUndefinedColumn(String name, String writtenName) {
    return SYSTEM_COLUMNS.contains(name)
        ? SqlException.unsupported("system column \"" + name + "\"")
        : new SqlException(SqlState.UNDEFINED_COLUMN, "column " + writtenName + " does not exist");
  }
}
