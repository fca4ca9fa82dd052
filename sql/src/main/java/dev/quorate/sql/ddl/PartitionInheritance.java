package dev.quorate.sql.ddl;

import dev.quorate.sql.ast.AlterAction;
import dev.quorate.sql.ast.DdlStatement;
import dev.quorate.sql.catalog.CatalogObject;
import dev.quorate.sql.catalog.Column;
import dev.quorate.sql.catalog.Constraint;
import dev.quorate.sql.catalog.Index;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.table.ColumnMap;
import dev.quorate.transaction.TableLockMode;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Gives each partition the indexes and constraints of its parent, by adopting an equal one or by
 * adding a copy.
 */
final class PartitionInheritance {
  private PartitionInheritance() {}

  /**
   * Throws 42804 unless {@code table} has the columns and the CHECK constraints of {@code parent}.
   */
  static void checkCompatible(Table parent, Table table) {
    for (int position : table.getLivePositions()) {
      String name = table.columns().get(position).name();
      if (parent.findColumn(name) < 0) {
        throw createMismatchError(
            table, "contains column \"" + name + "\", which its parent does not have");
      }
    }
    for (int parentPosition : parent.getLivePositions()) {
      Column expected = parent.columns().get(parentPosition);
      int position = table.findColumn(expected.name());
      String subject = "column \"" + expected.name() + "\"";
      if (position < 0) {
        throw createMismatchError(table, "is missing " + subject);
      }
      Column actual = table.columns().get(position);
      if (actual.type().getCollation() != expected.type().getCollation()) {
        throw new SqlException(
            SqlState.COLLATION_MISMATCH,
            "child table \"" + table.name() + "\" has different collation for " + subject);
      }
      if (!actual.type().equals(expected.type())) {
        throw createMismatchError(table, "has different type for " + subject);
      }
      if (expected.notNull() && !actual.notNull()) {
        throw createMismatchError(table, "must have NOT NULL on " + subject);
      }
      if (!Objects.equals(findGenerationExpression(expected), findGenerationExpression(actual))) {
        throw createMismatchError(table, "has a different generation expression for " + subject);
      }
    }
    for (Constraint.Check check : parent.getConstraints(Constraint.Check.class)) {
      if (table.findConstraint(check.name()) instanceof Constraint.Check own
          && own.expression().equals(check.expression())
          && !isSameCheck(check, own)) {
        throw new SqlException(
            SqlState.INVALID_OBJECT_DEFINITION,
            "constraint \"%s\" conflicts with %s constraint on child table \"%s\""
                .formatted(
                    check.name(), own.noInherit() ? "non-inherited" : "NOT VALID", table.name()));
      }
      if (!isSameCheck(check, table.findConstraint(check.name()))) {
        throw createMismatchError(
            table,
            "is missing constraint \"" + check.name() + "\", or has a different definition for it");
      }
    }
  }

  private static @Nullable String findGenerationExpression(Column column) {
    return column.generation() == Column.Generation.STORED ? column.expression() : null;
  }

  private static boolean isSameCheck(Constraint.Check check, @Nullable Constraint other) {
    return other instanceof Constraint.Check own
        && own.expression().equals(check.expression())
        && !own.noInherit()
        && (own.validated() || !check.validated());
  }

  private static SqlException createMismatchError(Table table, String predicate) {
    return new SqlException(
        SqlState.DATATYPE_MISMATCH, "child table \"" + table.name() + "\" " + predicate);
  }

  /** Gives the new partition {@code oid} all indexes and constraints of {@code parent}. */
  static void inheritAll(DdlContext context, Table parent, int oid) {
    inherit(context, parent, oid, parent.indexes(), parent.constraints());
  }

  /**
   * Passes on what a table has gained since it was {@code before}. With {@code isOnly}, a new index
   * is instead invalid until one of each partition is attached.
   */
  static void propagateAdditions(DdlContext context, Table before, boolean isOnly) {
    Table parent = context.getTable(before.oid());
    if (!parent.isPartitioned()) {
      return;
    }
    List<Index> indexes = listAdded(before.indexes(), parent.indexes());
    List<Constraint> constraints = listAdded(before.constraints(), parent.constraints());
    indexes.forEach(index -> checkUniqueIndex(parent, index));
    List<Table> partitions = context.getCatalog().getPartitions(parent);
    if (!isOnly) {
      partitions.forEach(
          partition -> inherit(context, parent, partition.oid(), indexes, constraints));
    } else if (!partitions.isEmpty()) {
      indexes.forEach(index ->
          context.editor.put(context.getTable(parent.oid()).withIndex(index.withValid(false))));
    }
  }

  private static <T extends CatalogObject> List<T> listAdded(List<T> before, List<T> after) {
    return after.stream()
        .filter(object -> before.stream().noneMatch(old -> old.oid() == object.oid()))
        .toList();
  }

  /** Each leaf enforces a unique index by itself, so equal keys must be in one leaf. */
  static void checkUniqueIndex(Table table, Index index) {
    if (table.partitionKey() != null
        && index.kind() != Index.Kind.NON_UNIQUE
        && !table.partitionKey().keys().stream()
            .allMatch(part ->
                part.expression() == null
                    && index.keys().stream().anyMatch(key -> key.position() == part.position()))) {
      throw new SqlException(
              SqlState.FEATURE_NOT_SUPPORTED,
              "unique constraint on partitioned table must include all partitioning columns")
          .with(
              SqlException.Field.DETAIL,
              "Index \"%s\" lacks a part of the partition key of table \"%s\", or that key has an expression."
                  .formatted(index.name(), table.name()));
    }
  }

  private static void inherit(
      DdlContext context,
      Table parent,
      int oid,
      List<Index> indexes,
      List<Constraint> constraints) {
    Table before = context.getTable(oid);
    // The primary key goes first, since it moves rows, and foreign keys last, since they need keys.
    indexes.stream()
        .sorted(Comparator.comparing(index -> !index.isPrimary()))
        .forEachOrdered(index -> inheritIndex(context, parent, context.getTable(oid), index));
    for (Constraint constraint : constraints) {
      switch (constraint) {
        case Constraint.Check check -> inheritCheck(context, parent, context.getTable(oid), check);
        case Constraint.ForeignKey key ->
            inheritForeignKey(context, parent, context.getTable(oid), key);
        case Constraint.Unique _ -> {}
      }
    }
    propagateAdditions(context, before, false);
  }

  private static void inheritIndex(DdlContext context, Table parent, Table table, Index original) {
    context.lockTable(
        table.oid(), original.isPrimary() ? TableLockMode.EXCLUSIVE : TableLockMode.SHARE);
    Index index =
        table.indexes().stream()
            .filter(own ->
                own.valid()
                    && table.findInheritedOid(own) == 0
                    && isSameIndex(parent, original, table, own))
            .findFirst()
            .orElse(null);
    if (index == null) {
      index = IndexDdl.defineCopy(context, parent, original, table);
      if (parent.findConstraintOf(original) == null) {
        StorageBuilder.buildIndex(context, table, index);
      } else {
        ConstraintDdl.buildKey(context, table, index);
      }
    }
    linkIndex(context, parent, original, index);
  }

  private static boolean isSameIndex(Table parent, Index original, Table table, Index index) {
    ColumnMap columns = ColumnMap.of(parent, table);
    Function<Index.Key, List<Object>> describe =
        key -> Arrays.asList(key.position(), key.expression(), key.descending(), key.nullsFirst());
    return original.kind() == index.kind()
        && original.deferral() == index.deferral()
        && Objects.equals(original.method(), index.method())
        && Objects.equals(original.predicate(), index.predicate())
        && IndexDdl.mapKeys(original, parent, table).stream()
            .map(describe)
            .toList()
            .equals(index.keys().stream().map(describe).toList())
        && mapPositions(columns, original.includedColumns()).equals(index.includedColumns())
        && (parent.findConstraintOf(original) == null || table.findConstraintOf(index) != null);
  }

  private static void linkIndex(DdlContext context, Table parent, Index original, Index index) {
    link(context, index.tableOid(), index, original);
    Constraint constraint = parent.findConstraintOf(original);
    if (constraint != null) {
      link(
          context,
          index.tableOid(),
          Objects.requireNonNull(context.getTable(index.tableOid()).findConstraintOf(index)),
          constraint);
    }
  }

  /** Executes ALTER INDEX ... ATTACH PARTITION. */
  static void attachIndex(DdlContext context, Index original, AlterAction.AttachIndex action) {
    Index index =
        (Index)
            Objects.requireNonNull(
                ObjectLookup.findOwned(
                    context, DdlStatement.ObjectKind.INDEX, action.index(), false));
    Table parent = context.getTable(original.tableOid());
    Table table = context.getTable(index.tableOid());
    if (table.findInheritedOid(index) != original.oid()) {
      String message =
          "cannot attach index \"%s\" as a partition of index \"%s\""
              .formatted(index.name(), original.name());
      if (table.partition() == null
          || table.partition().parentOid() != parent.oid()
          || table.findInheritedOid(index) != 0
          || table.findInheritor(Index.class, original) != null) {
        throw new SqlException(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, message)
            .with(
                SqlException.Field.DETAIL,
                "Table \"%s\" is not a partition of \"%s\", or one of the indexes is already attached for it."
                    .formatted(table.name(), parent.name()));
      }
      if (!isSameIndex(parent, original, table, index)) {
        throw new SqlException(SqlState.INVALID_OBJECT_DEFINITION, message)
            .with(SqlException.Field.DETAIL, "The index definitions do not match.");
      }
      linkIndex(context, parent, original, index);
    }
    validateIndex(context, original);
  }

  /** Marks {@code index} and then those above it valid, once each partition has a valid one. */
  private static void validateIndex(DdlContext context, Index index) {
    Table table = context.getTable(index.tableOid());
    if (context.getCatalog().getPartitions(table).stream()
        .map(partition -> partition.findInheritor(Index.class, index))
        .allMatch(own -> own != null && own.valid())) {
      context.editor.put(table.withIndex(index.withValid(true)));
      if (table.findInheritedOid(index) != 0) {
        validateIndex(
            context, context.getCatalog().get(Index.class, table.findInheritedOid(index)));
      }
    }
  }

  private static void inheritCheck(
      DdlContext context, Table parent, Table table, Constraint.Check original) {
    Constraint check = table.findConstraint(original.name());
    if (check == null || !isSameCheck(original, check)) {
      ConstraintDdl.checkNewName(table, original.name());
      TableCopy.requireNoWholeRow(parent, original.expression());
      context.lockTable(table.oid(), TableLockMode.SHARE_ROW_EXCLUSIVE);
      check =
          new Constraint.Check(
              context.editor.allocateId(),
              original.name(),
              mapPositions(ColumnMap.of(parent, table), original.columns()),
              original.expression(),
              false,
              false);
      ConstraintDdl.addAndValidate(context, table, check, !original.validated());
    }
    link(context, table.oid(), check, original);
  }

  private static void inheritForeignKey(
      DdlContext context, Table parent, Table table, Constraint.ForeignKey original) {
    ColumnMap columns = ColumnMap.of(parent, table);
    BiFunction<Integer, String, Constraint.ForeignKey> copier =
        (oid, name) ->
            new Constraint.ForeignKey(
                oid,
                name,
                mapPositions(columns, original.columns()),
                original.referencedTableOid(),
                original.referencedColumns(),
                original.referencedIndexOid(),
                original.matchFull(),
                original.onUpdate(),
                original.onDelete(),
                original.onDeleteColumns() == null
                    ? null
                    : mapPositions(columns, original.onDeleteColumns()),
                original.timing(),
                true);
    Constraint.ForeignKey key =
        table.getConstraints(Constraint.ForeignKey.class).stream()
            .filter(own ->
                table.findInheritedOid(own) == 0 && own.equals(copier.apply(own.oid(), own.name())))
            .findFirst()
            .orElse(null);
    if (key == null) {
      // A writer of the referenced table looks for children only in the partitions of its plan.
      context.lockSubtree(
          context.getTable(original.referencedTableOid()), TableLockMode.SHARE_ROW_EXCLUSIVE);
      context.lockTable(table.oid(), TableLockMode.SHARE_ROW_EXCLUSIVE);
      String givenName = table.findConstraint(original.name()) == null ? original.name() : null;
      key =
          copier.apply(
              context.editor.allocateId(),
              ConstraintDdl.chooseName(
                  context, table, givenName, mapPositions(columns, original.columns()), "fkey"));
      ConstraintDdl.addAndValidate(context, table, key, false);
    }
    link(context, table.oid(), key, original);
  }

  private static void link(
      DdlContext context, int tableOid, CatalogObject object, CatalogObject original) {
    Table table = context.getTable(tableOid);
    context.editor.put(
        table.withPartitioning(
            table.partitionKey(),
            Objects.requireNonNull(table.partition()).withInherited(object.oid(), original.oid())));
  }

  private static List<Integer> mapPositions(ColumnMap columns, List<Integer> positions) {
    return positions.stream().map(columns::toPartitionPosition).toList();
  }
}
