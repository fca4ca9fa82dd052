package dev.quorate.sql.ddl;

import dev.quorate.sql.ast.AlterAction;
import dev.quorate.sql.ast.TableConstraint;
import dev.quorate.sql.catalog.Constraint;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.transaction.TableLockMode;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Applies the actions of ALTER TABLE to the partitions of a table, and refuses those that would
 * make the two differ.
 */
final class PartitionAlteration {
  private PartitionAlteration() {}

  /** Precedes {@code action} on the table that the statement names. */
  static void checkAction(DdlContext context, Table table, AlterAction action, boolean isOnly) {
    Table parent = context.getCatalog().findParent(table);
    if (parent != null) {
      checkPartitionAction(table, parent, action);
    }
    if (!table.isPartitioned()) {
      return;
    }
    List<Table> subtree = context.getCatalog().listSubtree(table);
    if (!isOnly
        && (needsPartitions(table, subtree, action)
            || action instanceof AlterAction.SetDefault
            || action instanceof AlterAction.SetNotNull)) {
      subtree.forEach(context::requireOwner);
    }
    if (isOnly && subtree.size() > 1 && needsPartitions(table, subtree, action)) {
      throw new SqlException(
              SqlState.INVALID_TABLE_DEFINITION,
              "this change of table \"" + table.name() + "\" must apply to its partitions too")
          .with(SqlException.Field.HINT, "Do not specify the ONLY keyword.");
    }
    switch (action) {
      case AlterAction.DropColumn drop -> requireNotInKey(subtree, drop.column(), "drop");
      case AlterAction.SetColumnType change -> requireNotInKey(subtree, change.column(), "alter");
      case AlterAction.AddColumn add when add.column().identity() != null && subtree.size() > 1 ->
          throw new SqlException(
              SqlState.INVALID_TABLE_DEFINITION,
              "cannot recursively add identity column to table that has child tables");
      case AlterAction.AddConstraint(TableConstraint.Key key) when key.existingIndex() != null ->
          throw SqlException.unsupported("ADD CONSTRAINT USING INDEX on a partitioned table");
      case AlterAction.AddConstraint(TableConstraint.ForeignKey key)
          when isOnly || key.notValid() ->
          throw new SqlException(
              SqlState.WRONG_OBJECT_TYPE,
              "cannot use %s for a foreign key on partitioned table \"%s\""
                  .formatted(isOnly ? "ONLY" : "NOT VALID", table.name()));
      default -> {}
    }
  }

  private static void checkPartitionAction(Table table, Table parent, AlterAction action) {
    if (action instanceof AlterAction.AddColumn) {
      throw new SqlException(SqlState.WRONG_OBJECT_TYPE, "cannot add column to a partition");
    }
    String column =
        switch (action) {
          case AlterAction.DropColumn drop -> drop.column();
          case AlterAction.RenameColumn rename -> rename.column();
          case AlterAction.SetColumnType change -> change.column();
          case AlterAction.DropExpression drop -> drop.column();
          case AlterAction.SetNotNull set when !set.notNull() && isNotNull(parent, set.column()) ->
              set.column();
          default -> null;
        };
    if (column != null && table.findColumn(column) >= 0) {
      throw new SqlException(
          SqlState.INVALID_TABLE_DEFINITION,
          "cannot change inherited column \"%s\" of relation \"%s\""
              .formatted(column, table.name()));
    }
    Constraint constraint =
        switch (action) {
          case AlterAction.DropConstraint drop -> table.findConstraint(drop.name());
          case AlterAction.AlterConstraint alter -> table.findConstraint(alter.name());
          case AlterAction.RenameConstraint rename
              when table.findConstraint(rename.name()) instanceof Constraint.Check check ->
              check;
          default -> null;
        };
    if (constraint != null && table.findInheritedOid(constraint) != 0) {
      throw new SqlException(
          SqlState.INVALID_TABLE_DEFINITION,
          "cannot change inherited constraint \"%s\" of relation \"%s\""
              .formatted(constraint.name(), table.name()));
    }
  }

  private static boolean needsPartitions(Table table, List<Table> subtree, AlterAction action) {
    Predicate<String> isNullable =
        column ->
            table.findColumn(column) >= 0
                && subtree.stream().skip(1).anyMatch(member -> !isNotNull(member, column));
    return switch (action) {
      case AlterAction.AddColumn _,
          AlterAction.DropColumn _,
          AlterAction.RenameColumn _,
          AlterAction.SetColumnType _,
          AlterAction.DropExpression _,
          AlterAction.DropConstraint _,
          AlterAction.ValidateConstraint _,
          AlterAction.AddConstraint(TableConstraint.Check _) ->
          true;
      case AlterAction.RenameConstraint rename ->
          table.findConstraint(rename.name()) instanceof Constraint.Check;
      case AlterAction.SetNotNull set -> !set.notNull() || isNullable.test(set.column());
      case AlterAction.AddConstraint(TableConstraint.Key key) ->
          key.primary() && key.columns().stream().anyMatch(isNullable);
      default -> false;
    };
  }

  private static boolean isNotNull(Table table, String column) {
    return table.columns().get(table.resolveColumn(column)).notNull();
  }

  private static void requireNotInKey(List<Table> subtree, String column, String verb) {
    for (Table table : subtree) {
      if (PartitionDdl.isKeyColumn(table, table.findColumn(column))) {
        throw new SqlException(
            SqlState.INVALID_TABLE_DEFINITION,
            "cannot %s column \"%s\" because it is part of the partition key of relation \"%s\""
                .formatted(verb, column, table.name()));
      }
    }
  }

  /**
   * Follows {@code action} on the table that was {@code before}. Drops reach partitions as {@link
   * Dependencies}.
   */
  static void propagateAction(
      DdlContext context, Table before, AlterAction action, boolean isOnly) {
    if (!isOnly || action instanceof AlterAction.AlterConstraint) {
      applyToPartitions(context, before, action);
    }
    PartitionInheritance.propagateAdditions(context, before, isOnly);
  }

  private static void applyToPartitions(DdlContext context, Table before, AlterAction action) {
    Table parent = context.getTable(before.oid());
    for (Table partition : context.getCatalog().getPartitions(parent)) {
      AlterAction inherited = inheritAction(before, partition, action);
      if (inherited == null) {
        continue;
      }
      context.lockTable(partition.oid(), TableAlteration.chooseLockMode(inherited));
      if (inherited instanceof AlterAction.AddColumn) {
        TableAlteration.fillNewColumn(
            context,
            partition,
            ColumnDefinitions.append(
                TableAlteration.pinRowReferences(partition),
                PartitionDdl.inheritColumn(parent.columns().getLast())));
      } else {
        TableAlteration.apply(context, partition, inherited);
      }
      applyToPartitions(context, partition, inherited);
    }
  }

  private static @Nullable AlterAction inheritAction(
      Table parent, Table partition, AlterAction action) {
    UnaryOperator<String> findName =
        name ->
            Objects.requireNonNull(
                    partition.findInheritor(
                        Constraint.class, TableAlteration.resolveConstraint(parent, name)))
                .name();
    return switch (action) {
      case AlterAction.AddColumn add when parent.findColumn(add.column().name()) < 0 -> add;
      case AlterAction.RenameColumn _,
          AlterAction.SetDefault _,
          AlterAction.SetNotNull _,
          AlterAction.DropExpression _ ->
          action;
      case AlterAction.RenameConstraint rename
          when parent.findConstraint(rename.name()) instanceof Constraint.Check ->
          rename;
      case AlterAction.AlterConstraint alter ->
          new AlterAction.AlterConstraint(findName.apply(alter.name()), alter.deferral());
      case AlterAction.ValidateConstraint validate ->
          new AlterAction.ValidateConstraint(findName.apply(validate.name()));
      default -> null;
    };
  }

  /**
   * Changes the partitions before their parent, whose foreign keys are then checked against the new
   * rows.
   */
  static void changeColumnTypes(
      DdlContext context, Table original, List<AlterAction.SetColumnType> actions) {
    List<Runnable> checks = new ArrayList<>();
    for (Table table : context.editor.getOriginal().listSubtree(original).reversed()) {
      context.lockTable(table.oid(), TableLockMode.SHARE_UPDATE_EXCLUSIVE);
      checks.add(ColumnTypeChange.apply(context, table, actions));
    }
    // A foreign key can have partitions of this table on both sides.
    checks.forEach(Runnable::run);
  }
}
