package dev.quorate.sql.ddl;

import dev.quorate.sql.ast.AlterAction;
import dev.quorate.sql.ast.ColumnDefinition;
import dev.quorate.sql.ast.DdlStatement;
import dev.quorate.sql.ast.PartitionClause;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.ClusterVersion;
import dev.quorate.sql.catalog.Column;
import dev.quorate.sql.catalog.Constraint;
import dev.quorate.sql.catalog.Index;
import dev.quorate.sql.catalog.Partition;
import dev.quorate.sql.catalog.PartitionBound;
import dev.quorate.sql.catalog.PartitionKey;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.codec.KeySpace;
import dev.quorate.sql.dml.ForeignKeyMapping;
import dev.quorate.sql.dml.PartitionConstraint;
import dev.quorate.sql.dml.Violations;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.parser.Parser;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.table.PartitionHash;
import dev.quorate.sql.table.PartitionMap;
import dev.quorate.sql.table.PartitionTree;
import dev.quorate.transaction.ColumnMasks;
import dev.quorate.transaction.TableLockMode;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Defines partition keys, and adds and removes partitions. These changes lock the parent in a mode
 * that admits its writers: a statement locks each partition that it writes, and records each that
 * it reads.
 */
final class PartitionDdl {
  private static final int MAX_KEY_COUNT = 32;

  /** Plans and dumps recurse through the levels. */
  private static final int MAX_DEPTH = 32;

  private PartitionDdl() {}

  static Table defineKey(DdlContext context, Table table, PartitionClause.Key clause) {
    context.getCatalog().requireClusterVersion(ClusterVersion.V4, "a partitioned table");
    if (table.isTemporary()) {
      throw SqlException.unsupported("a temporary partitioned table");
    }
    PartitionKey.Strategy strategy =
        Arrays.stream(PartitionKey.Strategy.values())
            .filter(known -> known.name().equalsIgnoreCase(clause.strategy()))
            .findFirst()
            .orElseThrow(() ->
                new SqlException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "unrecognized partitioning strategy \"" + clause.strategy() + "\""));
    if (clause.parts().size() > MAX_KEY_COUNT) {
      throw new SqlException(
          SqlState.TOO_MANY_COLUMNS,
          "cannot partition using more than " + MAX_KEY_COUNT + " columns");
    }
    if (strategy == PartitionKey.Strategy.LIST && clause.parts().size() > 1) {
      throw new SqlException(
          SqlState.INVALID_OBJECT_DEFINITION,
          "cannot use \"list\" partition strategy with more than one column");
    }
    List<Index.Key> keys =
        clause.parts().stream().map(part -> IndexDdl.defineKey(context, table, part)).toList();
    keys.forEach(key -> checkKeyPart(table, strategy, key));
    return table.withPartitioning(new PartitionKey(strategy, keys), table.partition());
  }

  private static void checkKeyPart(Table table, PartitionKey.Strategy strategy, Index.Key key) {
    IndexDdl.requireComparable(key.type());
    if (strategy == PartitionKey.Strategy.HASH
        && !PartitionHash.isSupported(key.type().getBaseType())) {
      throw SqlException.unsupported("hash partitioning by type " + key.type().getDisplayName());
    }
    if (key.expression() != null
        && RowReferences.usesWholeRow(table, Parser.parseExpression(key.expression()))) {
      throw SqlException.unsupported("a whole row in a partition key");
    }
    List<Integer> positions = findColumns(table, key);
    if (positions.isEmpty()) {
      throw new SqlException(
          SqlState.INVALID_OBJECT_DEFINITION, "cannot use constant expression as partition key");
    }
    if (positions.stream()
        .anyMatch(
            position -> table.columns().get(position).generation() == Column.Generation.STORED)) {
      throw new SqlException(
          SqlState.INVALID_OBJECT_DEFINITION, "cannot use generated column in partition key");
    }
  }

  static boolean isKeyColumn(Table table, int position) {
    return table.partitionKey() != null
        && table.partitionKey().keys().stream()
            .anyMatch(key -> findColumns(table, key).contains(position));
  }

  private static List<Integer> findColumns(Table table, Index.Key key) {
    return key.expression() == null
        ? List.of(key.position())
        : StoredExpressions.findColumns(table, key.expression());
  }

  /**
   * Stores the new {@code table} as a partition, with the columns of its parent and the options of
   * {@code statement}.
   */
  static void createPartition(
      DdlContext context,
      Table table,
      DdlStatement.CreateTable statement,
      PartitionClause.Parent clause) {
    Table parent = context.lockOwnedTable(clause.name(), TableLockMode.SHARE_UPDATE_EXCLUSIVE);
    if (!parent.isPartitioned()) {
      throw createNotPartitionedError(parent);
    }
    Table changed =
        table.withColumns(
            parent.getLivePositions().stream()
                .map(parent.columns()::get)
                .map(PartitionDdl::inheritColumn)
                .toList());
    Set<String> optionColumns = new HashSet<>();
    for (ColumnDefinition options : statement.columns()) {
      if (options.identity() != null || options.generatedAs() != null) {
        throw SqlException.unsupported("an identity or generated column of a partition");
      }
      if (!optionColumns.add(options.name())) {
        throw ColumnDefinitions.createDuplicateError(options.name());
      }
      int position = changed.resolveColumn(options.name());
      Column column = changed.columns().get(position);
      if (options.defaultValue() != null && column.generation() == Column.Generation.STORED) {
        throw new SqlException(
            SqlState.INVALID_COLUMN_DEFINITION,
            "column \""
                + column.name()
                + "\" inherits from generated column but specifies default");
      }
      changed =
          ColumnDefinitions.addValueSource(
              context,
              changed.withColumn(
                  position, column.withNotNull(column.notNull() || options.notNull())),
              position,
              options);
    }
    PartitionClause.Key key = statement.options().partitionKey();
    addPartition(
        context, parent, key == null ? changed : defineKey(context, changed, key), clause.bound());
  }

  /**
   * As in PostgreSQL 15, an identity gives values only to the rows that are inserted through its
   * table.
   */
  static Column inheritColumn(Column column) {
    return (column.isIdentity() ? column.withGeneration(Column.Generation.NONE, null) : column)
        .withMissingValue(null);
  }

  static void attachPartition(
      DdlContext context, Table parent, AlterAction.AttachPartition action) {
    if (!parent.isPartitioned()) {
      throw createNotPartitionedError(parent);
    }
    context.createResolver().resolvePlainTable(action.partition());
    Table table = context.lockOwnedTable(action.partition(), TableLockMode.EXCLUSIVE);
    if (table.partition() != null) {
      throw new SqlException(
          SqlState.WRONG_OBJECT_TYPE, "\"" + table.name() + "\" is already a partition");
    }
    if (context.getCatalog().listAncestry(parent).getLast().oid() == table.oid()) {
      throw new SqlException(SqlState.DUPLICATE_TABLE, "circular inheritance not allowed");
    }
    for (Table member : context.getCatalog().listSubtree(table)) {
      if (parent.getConstraints(Constraint.ForeignKey.class).stream()
          .anyMatch(key -> key.referencedTableOid() == member.oid())) {
        throw SqlException.unsupported(
            "attaching a table that a foreign key of its new parent references");
      }
    }
    PartitionInheritance.checkCompatible(parent, table);
    addPartition(context, parent, table, action.bound());
  }

  private static void addPartition(
      DdlContext context, Table parent, Table table, PartitionClause.Bound clause) {
    if (table.isTemporary()) {
      throw new SqlException(
          SqlState.WRONG_OBJECT_TYPE,
          "cannot make a temporary relation a partition of permanent relation \""
              + parent.name()
              + "\"");
    }
    PartitionBound bound = new PartitionBounds(context, parent).defineBound(table.name(), clause);
    int defaultOid = PartitionTree.of(context.getCatalog(), parent).getMap().getDefaultOid();
    context.editor.put(
        table.withPartitioning(table.partitionKey(), new Partition(parent.oid(), bound, Map.of())));
    if (context.getCatalog().listSubtree(table).stream()
        .anyMatch(member ->
            context.getCatalog().listAncestry(context.getTable(member.oid())).size() > MAX_DEPTH)) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a partitioned table can have at most " + MAX_DEPTH + " levels");
    }
    checkRows(
        context, table.oid(), "partition constraint of relation \"%s\" is violated by some row");
    if (defaultOid != PartitionMap.NO_PARTITION) {
      checkRows(
          context,
          defaultOid,
          "updated partition constraint for default partition \"%s\" would be violated by some row");
    }
    PartitionInheritance.inheritAll(context, parent, table.oid());
  }

  /**
   * Locks the table {@code oid} and its partitions, and throws 23514 unless their rows belong
   * there.
   */
  static void checkRows(DdlContext context, int oid, String messageFormat) {
    for (Table table : lockSubtree(context, oid)) {
      if (!table.isPartitioned() && !context.isKnownEmpty(table)) {
        ExecutionContext execution = context.createExecutionContext();
        PartitionConstraint constraint = new PartitionConstraint(context.createExpressions(table));
        TableSweep.visitRows(
            context,
            table,
            constraint.getColumns(),
            TableSweep.EncodedPart.NONE,
            (_, row) -> {
              if (!constraint.test(execution, row)) {
                throw Violations.create(
                    execution,
                    SqlState.CHECK_VIOLATION,
                    table,
                    messageFormat.formatted(table.name()),
                    null);
              }
            });
      }
    }
  }

  /** No reader waits for the locks, so CONCURRENTLY needs no second transaction. */
  static void detachPartition(
      DdlContext context, Table parent, AlterAction.DetachPartition action) {
    if (!parent.isPartitioned()) {
      throw createNotPartitionedError(parent);
    }
    if (action.concurrently()) {
      if (PartitionTree.of(context.getCatalog(), parent).getMap().getDefaultOid()
          != PartitionMap.NO_PARTITION) {
        throw new SqlException(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            "cannot detach partitions concurrently when a default partition exists");
      }
      context
          .createExecutionContext()
          .requireNoTransactionBlock("ALTER TABLE ... DETACH CONCURRENTLY");
    }
    Table table = context.createResolver().resolveTable(action.partition());
    if (table.partition() == null || table.partition().parentOid() != parent.oid()) {
      throw new SqlException(
          SqlState.UNDEFINED_TABLE,
          "relation \"%s\" is not a partition of relation \"%s\""
              .formatted(table.name(), parent.name()));
    }
    Set<Integer> storageIds =
        lockSubtree(context, table.oid()).stream()
            .flatMap(member -> member.getStorageIds().stream())
            .collect(Collectors.toSet());
    for (Catalog.Referrer referrer : context.getCatalog().getReferrersOfRows(parent)) {
      requireNoReference(context, referrer, table, storageIds);
    }
    context.editor.put(table.withPartitioning(table.partitionKey(), null));
  }

  /**
   * Throws 23503 if a row of {@code referrer} references a key that is stored under {@code
   * storageIds}.
   */
  private static void requireNoReference(
      DdlContext context, Catalog.Referrer referrer, Table partition, Set<Integer> storageIds) {
    context.lockTable(referrer.table().oid(), TableLockMode.SHARE);
    ExecutionContext execution = context.createExecutionContext();
    ForeignKeyMapping mapping =
        new ForeignKeyMapping(context.getCatalog(), referrer.table(), referrer.foreignKey());
    BitSet columns = new BitSet();
    referrer.foreignKey().columns().forEach(columns::set);
    TableSweep.visitRows(
        context,
        referrer.table(),
        columns,
        TableSweep.EncodedPart.NONE,
        (_, row) -> {
          ForeignKeyMapping.Reference reference = mapping.fromChildRow(execution, row);
          if (reference != null
              && storageIds.contains(KeySpace.getId(reference.key()))
              && context.transaction.get(reference.key(), ColumnMasks.NONE) != null) {
            throw new SqlException(
                SqlState.FOREIGN_KEY_VIOLATION,
                "removing partition \"%s\" violates foreign key constraint \"%s\""
                    .formatted(partition.name(), referrer.foreignKey().name()));
          }
        });
  }

  private static List<Table> lockSubtree(DdlContext context, int oid) {
    return context.lockSubtree(context.getTable(oid), TableLockMode.EXCLUSIVE);
  }

  private static SqlException createNotPartitionedError(Table table) {
    return new SqlException(
        SqlState.INVALID_OBJECT_DEFINITION, "table \"" + table.name() + "\" is not partitioned");
  }
}
