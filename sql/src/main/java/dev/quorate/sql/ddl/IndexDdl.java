package dev.quorate.sql.ddl;

import dev.quorate.sql.ast.DdlStatement;
import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.SortKey;
import dev.quorate.sql.binder.ColumnNames;
import dev.quorate.sql.catalog.CatalogObject;
import dev.quorate.sql.catalog.Column;
import dev.quorate.sql.catalog.Index;
import dev.quorate.sql.catalog.IndexMethod;
import dev.quorate.sql.catalog.Relation;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.dml.TableExpressions;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Scalars;
import dev.quorate.sql.parser.Parser;
import dev.quorate.sql.parser.SqlPrinter;
import dev.quorate.sql.type.DataType;
import dev.quorate.transaction.TableLockMode;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Defines and builds indexes. */
final class IndexDdl {
  private static final int MAX_KEY_COUNT = 32;

  private IndexDdl() {}

  static void create(DdlContext context, DdlStatement.CreateIndex statement) {
    Table table = context.lockOwnedTable(statement.table(), TableLockMode.SHARE);
    Index index = define(context, table, statement);
    if (index != null) {
      StorageBuilder.buildIndex(context, table, index);
      PartitionInheritance.propagateAdditions(context, table, statement.table().isOnly());
    }
  }

  /** Builds secondary indexes again, which also completes an invalid one. */
  static void rebuild(DdlContext context, DdlStatement.Reindex statement) {
    CatalogObject target =
        Objects.requireNonNull(
            ObjectLookup.findOwned(
                context,
                context.createResolver().findRelation(statement.name()) instanceof Table
                    ? ObjectLookup.getActualKind(context, statement.kind(), statement.name())
                    : statement.kind(),
                statement.name(),
                false));
    if (context
        .getTable(target instanceof Index index ? index.tableOid() : target.oid())
        .isPartitioned()) {
      context.createExecutionContext().requireNoTransactionBlock("REINDEX " + statement.kind());
    }
    List<Index> indexes =
        (target instanceof Table table
            ? context.getCatalog().listSubtree(table).stream()
                .flatMap(member -> member.indexes().stream())
                .toList()
            : context
                .getCatalog()
                .listInheritors(
                    Index.class, context.getTable(((Index) target).tableOid()), (Index) target));
    for (Index index : indexes) {
      if (!index.isPrimary() && !context.getTable(index.tableOid()).isPartitioned()) {
        context.lockTable(index.tableOid(), TableLockMode.EXCLUSIVE);
        StorageBuilder.rebuildIndex(context, index.withValid(true));
      }
    }
  }

  static void cluster(DdlContext context, DdlStatement.Cluster statement) {
    if (statement.table() == null) {
      return;
    }
    Table table = context.createResolver().resolveTable(statement.table());
    context.requireOwner(table);
    if (statement.index() == null) {
      return;
    }
    Relation index = context.getCatalog().findRelation(table.schemaOid(), statement.index());
    if (!(index instanceof Index named && named.tableOid() == table.oid())) {
      throw new SqlException(
          index == null ? SqlState.UNDEFINED_OBJECT : SqlState.WRONG_OBJECT_TYPE,
          "table \"%s\" has no index \"%s\"".formatted(table.name(), statement.index()));
    }
  }

  /** Rebuilds the indexes on the whole row of each table whose columns the statement changed. */
  static void rebuildWholeRowIndexes(DdlContext context) {
    for (int oid : List.copyOf(context.editor.getEditedOids())) {
      Table old = context.editor.getOriginal().find(Table.class, oid);
      Table table = context.getCatalog().find(Table.class, oid);
      if (old == null || table == null || listFields(old).equals(listFields(table))) {
        continue;
      }
      for (Index index : table.indexes()) {
        if (old.getStorageIds().contains(index.storageId())
            && index.getExpressions().stream()
                .anyMatch(
                    text -> RowReferences.usesWholeRow(table, Parser.parseExpression(text)))) {
          context.lockTable(oid, TableLockMode.EXCLUSIVE);
          StorageBuilder.rebuildIndex(context, index);
        }
      }
    }
  }

  private static List<Column> listFields(Table table) {
    return table.columns().stream()
        .filter(column -> !column.dropped())
        .map(column -> Column.of(column.name(), column.type()))
        .toList();
  }

  /** Returns the index that {@code statement} describes, or null if IF NOT EXISTS skips it. */
  static @Nullable Index define(
      DdlContext context, Table table, DdlStatement.CreateIndex statement) {
    return define(context, table, statement, "idx");
  }

  /** {@code label} ends a generated name. */
  static @Nullable Index define(
      DdlContext context, Table table, DdlStatement.CreateIndex statement, String label) {
    if (statement.concurrently() && table.isPartitioned()) {
      throw SqlException.unsupported("CREATE INDEX CONCURRENTLY on a partitioned table");
    }
    context.requireCreateOnSchemaOf(table, context.getCurrentRole());
    List<Index.Key> keys =
        statement.keys().stream().map(key -> defineKey(context, table, key)).toList();
    IndexMethod method = IndexMethods.defineMethod(context, statement, keys);
    String predicate = null;
    if (statement.where() != null) {
      Expr condition =
          StoredExpressions.normalize(
              context, table, statement.where(), TableExpressions::compileIndexPredicate);
      requireImmutable(
          context.createExpressions(table).compileIndexPredicate(condition), "predicate");
      predicate = SqlPrinter.print(condition);
    }
    List<String> columnNames = new ArrayList<>(keys.stream().map(Index.Key::name).toList());
    columnNames.addAll(statement.includedColumns());
    String name =
        statement.name() != null
            ? statement.name()
            : GeneratedNames.chooseRelationName(context, table, columnNames, label);
    if (!context.checkRelationNameIsFree(table.schemaOid(), name, statement.ifNotExists())) {
      return null;
    }
    Index.Kind kind =
        statement.unique() ? getUniqueKind(statement.nullsNotDistinct()) : Index.Kind.NON_UNIQUE;
    return createRecord(context, table, name, kind, keys, statement.includedColumns(), predicate)
        .withMethod(method);
  }

  /**
   * Returns an index like {@code original} of {@code source} for {@code table}, which has columns
   * of the same names.
   */
  static Index defineCopy(DdlContext context, Table source, Index original, Table table) {
    original.getExpressions().forEach(text -> TableCopy.requireNoWholeRow(source, text));
    if (original.isPrimary()) {
      ConstraintDdl.requireNoPrimaryKey(table);
    }
    List<Index.Key> keys = mapKeys(original, source, table);
    List<String> included =
        original.includedColumns().stream()
            .map(position -> source.columns().get(position).name())
            .toList();
    List<String> nameParts = new ArrayList<>(keys.stream().map(Index.Key::name).toList());
    nameParts.addAll(included);
    String name =
        GeneratedNames.chooseRelationName(
            context,
            table,
            original.isPrimary() ? List.of() : nameParts,
            original.isPrimary()
                ? "pkey"
                : source.findConstraintOf(original) == null
                    ? "idx"
                    : original.isExclusion() ? "excl" : "key");
    return createRecord(context, table, name, original.kind(), keys, included, original.predicate())
        .withDeferral(original.deferral())
        .withMethod(original.method());
  }

  static List<Index.Key> mapKeys(Index index, Table source, Table table) {
    return index.keys().stream()
        .map(key -> {
          if (key.expression() != null) {
            return key;
          }
          String name = source.columns().get(key.position()).name();
          return new Index.Key(
              table.resolveColumn(name),
              null,
              name,
              key.type(),
              key.descending(),
              key.nullsFirst());
        })
        .toList();
  }

  static Index createRecord(
      DdlContext context,
      Table table,
      String name,
      Index.Kind kind,
      List<Index.Key> keys,
      List<String> includedColumns,
      @Nullable String predicate) {
    context.requireCreateOnSchemaOf(table, context.getCurrentRole());
    if (keys.size() + includedColumns.size() > MAX_KEY_COUNT) {
      throw new SqlException(
          SqlState.TOO_MANY_COLUMNS,
          "cannot use more than " + MAX_KEY_COUNT + " columns in an index");
    }
    keys.forEach(key -> requireComparable(key.type()));
    int oid = context.editor.allocateId();
    List<Integer> included = includedColumns.stream().map(table::resolveColumn).toList();
    return new Index(
        oid,
        table.schemaOid(),
        name,
        table.oid(),
        kind == Index.Kind.PRIMARY ? table.storageId() : oid,
        kind,
        keys,
        included,
        predicate,
        true,
        null,
        null);
  }

  static Index.Kind getUniqueKind(boolean nullsNotDistinct) {
    return nullsNotDistinct ? Index.Kind.UNIQUE_NULLS_NOT_DISTINCT : Index.Kind.UNIQUE;
  }

  static void requireComparable(DataType type) {
    if (!type.isComparable()) {
      throw new SqlException(
          SqlState.UNDEFINED_OBJECT,
          "data type "
              + type.getDisplayName()
              + " has no default operator class for access method \"btree\"");
    }
  }

  static Index.Key defineKey(DdlContext context, Table table, SortKey key) {
    Expr expression =
        StoredExpressions.normalize(
            context, table, key.expression(), TableExpressions::compileIndexKey);
    Scalar value = context.createExpressions(table).compileIndexKey(expression);
    Expr uncollated = expression instanceof Expr.Collate collate ? collate.operand() : expression;
    if (uncollated instanceof Expr.ColumnRef reference) {
      int position = table.resolveColumn(reference.getColumnName());
      Column column = table.columns().get(position);
      return new Index.Key(
          position, null, column.name(), column.type(), key.descending(), key.nullsFirst());
    }
    requireImmutable(value, "expression");
    String name = ColumnNames.deriveIndexColumnName(key.expression());
    ColumnDefinitions.checkType(Column.of(name, value.type()));
    return new Index.Key(
        -1, SqlPrinter.print(expression), name, value.type(), key.descending(), key.nullsFirst());
  }

  static void requireImmutable(Scalar value, String partName) {
    if (!Scalars.isDeclaredImmutable(value)) {
      throw new SqlException(
          SqlState.INVALID_OBJECT_DEFINITION,
          "functions in index " + partName + " must be marked IMMUTABLE");
    }
  }
}
