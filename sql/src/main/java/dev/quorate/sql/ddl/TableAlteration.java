package dev.quorate.sql.ddl;

import dev.quorate.sql.ast.AlterAction;
import dev.quorate.sql.ast.SequenceOption;
import dev.quorate.sql.ast.TableConstraint;
import dev.quorate.sql.catalog.Column;
import dev.quorate.sql.catalog.Column.Generation;
import dev.quorate.sql.catalog.Constraint;
import dev.quorate.sql.catalog.Index;
import dev.quorate.sql.catalog.Relation;
import dev.quorate.sql.catalog.Sequence;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.ddl.Dependencies.Item;
import dev.quorate.sql.dml.TimeZoneGuard;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Scalars;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.table.TableLayout;
import dev.quorate.transaction.TableLockMode;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;

/** The actions of ALTER TABLE on columns and constraints. */
final class TableAlteration {
  private TableAlteration() {}

  /** Orders actions as PostgreSQL's passes do: drops, then columns, then constraints. */
  static List<AlterAction> sortActions(List<AlterAction> actions) {
    return actions.stream()
        .sorted(
            Comparator.comparingInt(action ->
                switch (action) {
                  case AlterAction.DropColumn _,
                      AlterAction.DropConstraint _,
                      AlterAction.DropExpression _,
                      AlterAction.DropIdentity _ ->
                      0;
                  case AlterAction.SetNotNull set -> set.notNull() ? 3 : 0;
                  case AlterAction.SetDefault set when set.value() == null -> 0;
                  case AlterAction.SetColumnType _ -> 1;
                  case AlterAction.AddColumn _ -> 2;
                  case AlterAction.AddConstraint add
                      when add.constraint() instanceof TableConstraint.ForeignKey ->
                      5;
                  case AlterAction.ValidateConstraint _ -> 6;
                  default -> 4;
                }))
        .toList();
  }

  /** Applies {@code action} to a table that is locked in the mode of {@link #chooseLockMode}. */
  static void apply(DdlContext context, Table table, AlterAction action) {
    switch (action) {
      case AlterAction.AddColumn add -> addColumn(context, table, add);
      case AlterAction.DropColumn drop -> dropColumn(context, table, drop);
      case AlterAction.RenameColumn rename -> renameColumn(context, table, rename);
      case AlterAction.SetDefault set -> setDefault(context, table, set);
      case AlterAction.SetNotNull set -> setNotNull(context, table, set);
      case AlterAction.AddIdentity add -> addIdentity(context, table, add);
      case AlterAction.SetIdentity set -> setIdentity(context, table, set);
      case AlterAction.DropIdentity drop -> dropIdentity(context, table, drop);
      case AlterAction.DropExpression drop -> dropExpression(context, table, drop);
      case AlterAction.AlterConstraint alter -> ConstraintDdl.alterTiming(context, table, alter);
      case AlterAction.AddConstraint add -> ConstraintDdl.add(context, table, add.constraint());
      case AlterAction.DropConstraint drop -> dropConstraint(context, table, drop);
      case AlterAction.RenameConstraint rename -> renameConstraint(context, table, rename);
      case AlterAction.AttachPartition attach ->
          PartitionDdl.attachPartition(context, table, attach);
      case AlterAction.DetachPartition detach ->
          PartitionDdl.detachPartition(context, table, detach);
      case AlterAction.ValidateConstraint validate ->
          ConstraintValidation.validate(context, table, resolveConstraint(table, validate.name()));
      default -> throw ObjectAlteration.createWrongKindError(table);
    }
  }

  /** Only {@link TableLockMode#EXCLUSIVE} fails the open transactions that have read the table. */
  static TableLockMode chooseLockMode(AlterAction action) {
    return switch (action) {
      case AlterAction.ValidateConstraint _,
          AlterAction.SetStorageOptions _,
          AlterAction.AttachPartition _,
          AlterAction.DetachPartition _ ->
          TableLockMode.SHARE_UPDATE_EXCLUSIVE;
      case AlterAction.Tune tune when !tune.isExclusive() -> TableLockMode.SHARE_UPDATE_EXCLUSIVE;
      // These take their stronger locks themselves, a foreign key's parent first.
      case AlterAction.SetColumnType _, AlterAction.DropConstraint _ ->
          TableLockMode.SHARE_UPDATE_EXCLUSIVE;
      case AlterAction.AddConstraint(TableConstraint.ForeignKey _) ->
          TableLockMode.SHARE_UPDATE_EXCLUSIVE;
      case AlterAction.AddConstraint(TableConstraint.Check _), AlterAction.EnableTrigger _ ->
          TableLockMode.SHARE_ROW_EXCLUSIVE;
      default -> TableLockMode.EXCLUSIVE;
    };
  }

  static Constraint resolveConstraint(Table table, String name) {
    Constraint constraint = table.findConstraint(name);
    if (constraint == null) {
      throw createMissingError(SqlState.UNDEFINED_OBJECT, "constraint", name, table);
    }
    return constraint;
  }

  /** Rewrites the table only if existing rows need different values. */
  private static void addColumn(DdlContext context, Table table, AlterAction.AddColumn action) {
    String name = action.column().name();
    if (table.findColumn(name) >= 0) {
      context.skipOrThrow(action.ifNotExists(), createDuplicateColumnError(table, name));
      return;
    }
    fillNewColumn(
        context,
        table,
        ColumnDefinitions.addValueSource(
            context,
            ColumnDefinitions.append(context, pinRowReferences(table), action.column()),
            table.columns().size(),
            action.column()));
    ConstraintDdl.addAll(context, table.oid(), action.column().constraints());
  }

  /** Text from before cluster version 3 can have a star, or a row that a new column would hide. */
  static Table pinRowReferences(Table table) {
    return StoredExpressions.rewriteAll(
        table, expression -> RowReferences.renameTable(table, expression, table.name()));
  }

  /**
   * Stores {@code changed}, which is {@code table} with one more column, and gives the rows its
   * value.
   */
  static void fillNewColumn(DdlContext context, Table table, Table changed) {
    int position = table.columns().size();
    Column column = changed.columns().get(position);
    Scalar value =
        column.generation() == Generation.STORED
            ? ColumnDefinitions.compileGenerated(context, changed, position)
            : context.createExpressions(changed).compileDefault(position);
    ExecutionContext execution = context.createExecutionContext();
    if (column.generation() == Generation.STORED && column.expression() != null) {
      TimeZoneGuard.requireStoredRules(execution, table, column.expression());
    }
    // The default of a domain may be invalid, which is no error for an empty table.
    if (column.generation() == Generation.STORED
        || Scalars.isVolatile(value)
        || column.type().isDomain()) {
      ExecutionContext rowContext =
          column.generation() == Generation.STORED ? execution.forStoredExpressions() : execution;
      StorageBuilder.rewriteTable(
          context,
          table,
          changed,
          oldRow -> {
            Object[] row = Arrays.copyOf(oldRow, position + 1);
            row[position] = value.evaluate(row, rowContext);
            return row;
          });
    } else {
      Object constant = value.evaluate(new Object[0], execution);
      if (constant != null) {
        context.editor.put(
            changed.withColumn(
                position,
                column.withMissingValue(TableLayout.encodeMissingValue(column.type(), constant))));
        return;
      }
      if (column.notNull()) {
        StorageBuilder.validateNotNull(context, changed, position);
      }
      context.editor.put(changed);
    }
  }

  static void dropColumn(DdlContext context, Relation table, AlterAction.DropColumn action) {
    int position = table.findColumn(action.column());
    if (position < 0) {
      context.skipOrThrow(
          action.ifExists(),
          createMissingError(SqlState.UNDEFINED_COLUMN, "column", action.column(), table));
    } else {
      Dropper.drop(context, List.of(Item.ofColumn(table, position)), action.cascade());
    }
  }

  private static void renameColumn(
      DdlContext context, Table table, AlterAction.RenameColumn action) {
    int position = table.resolveColumn(action.column());
    String newName = action.newName();
    if (table.findColumn(newName) >= 0) {
      throw createDuplicateColumnError(table, newName);
    }
    ColumnDefinitions.checkNewName(table, newName);
    Table changed =
        StoredExpressions.rewriteAll(
            table.withColumn(position, table.columns().get(position).withName(newName)),
            expression -> RowReferences.renameColumn(table, expression, action.column(), newName));
    for (Index index : changed.indexes()) {
      List<Index.Key> keys =
          index.keys().stream()
              .map(key ->
                  key.position() == position ? key.withSource(null, newName, key.type()) : key)
              .toList();
      changed = changed.withIndex(index.withDefinition(keys, index.predicate()));
    }
    context.editor.put(changed);
  }

  private static void setDefault(DdlContext context, Table table, AlterAction.SetDefault action) {
    int position = table.resolveColumn(action.column());
    Column column = table.columns().get(position);
    if (column.generation() != Generation.NONE) {
      throw createColumnError(
          SqlState.SYNTAX_ERROR,
          table,
          column,
          column.isIdentity() ? "is an identity column" : "is a generated column");
    }
    context.editor.put(ColumnDefinitions.setDefault(context, table, position, action.value()));
  }

  private static void setNotNull(DdlContext context, Table table, AlterAction.SetNotNull action) {
    int position = table.resolveColumn(action.column());
    Column column = table.columns().get(position);
    Index primaryKey = table.findPrimaryKey();
    if (!action.notNull() && column.isIdentity()) {
      throw createColumnError(SqlState.SYNTAX_ERROR, table, column, "is an identity column");
    }
    if (!action.notNull()
        && primaryKey != null
        && primaryKey.keys().stream().anyMatch(key -> key.position() == position)) {
      throw new SqlException(
          SqlState.INVALID_TABLE_DEFINITION,
          "column \"" + column.name() + "\" is in a primary key");
    }
    Table changed = table.withColumn(position, column.withNotNull(action.notNull()));
    if (action.notNull() && !column.notNull()) {
      StorageBuilder.validateNotNull(context, changed, position);
    }
    context.editor.put(changed);
  }

  private static void addIdentity(DdlContext context, Table table, AlterAction.AddIdentity action) {
    int position = table.resolveColumn(action.column());
    Column column = table.columns().get(position);
    if (!column.notNull() || column.isIdentity() || column.expression() != null) {
      String reason =
          !column.notNull()
              ? "must be declared NOT NULL before identity can be added"
              : column.isIdentity()
                  ? "is already an identity column"
                  : "already has a default value";
      throw createColumnError(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, table, column, reason);
    }
    context.editor.put(ColumnDefinitions.addIdentity(context, table, position, action.identity()));
  }

  private static void setIdentity(DdlContext context, Table table, AlterAction.SetIdentity action) {
    int position = table.resolveColumn(action.column());
    Column column = table.columns().get(position);
    if (!column.isIdentity()) {
      throw createNotIdentityError(table, column);
    }
    alterIdentitySequence(context, table, position, action.options());
    if (action.always() != null) {
      context.editor.put(
          table.withColumn(
              position,
              column.withGeneration(ColumnDefinitions.toGeneration(action.always()), null)));
    }
  }

  static void alterIdentitySequence(
      DdlContext context, Table table, int position, List<SequenceOption> options) {
    SequenceDdl.alter(context, getIdentitySequence(context, table, position), options);
  }

  private static void dropIdentity(
      DdlContext context, Table table, AlterAction.DropIdentity action) {
    int position = table.resolveColumn(action.column());
    Column column = table.columns().get(position);
    if (!column.isIdentity()) {
      context.skipOrThrow(action.ifExists(), createNotIdentityError(table, column));
      return;
    }
    context.editor.put(table.withColumn(position, column.withGeneration(Generation.NONE, null)));
    Dropper.drop(context, List.of(Item.of(getIdentitySequence(context, table, position))), false);
  }

  private static void dropExpression(
      DdlContext context, Table table, AlterAction.DropExpression action) {
    int position = table.resolveColumn(action.column());
    Column column = table.columns().get(position);
    if (column.generation() == Generation.STORED) {
      context.editor.put(table.withColumn(position, column.withGeneration(Generation.NONE, null)));
    } else {
      context.skipOrThrow(
          action.ifExists(),
          createColumnError(
              SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
              table,
              column,
              "is not a stored generated column"));
    }
  }

  private static void dropConstraint(
      DdlContext context, Table table, AlterAction.DropConstraint action) {
    Constraint constraint = table.findConstraint(action.name());
    if (constraint == null) {
      context.lockTable(table.oid(), TableLockMode.EXCLUSIVE);
      context.skipOrThrow(
          action.ifExists(),
          createMissingError(SqlState.UNDEFINED_OBJECT, "constraint", action.name(), table));
    } else {
      Dropper.drop(context, List.of(Item.ofConstraint(table, constraint)), action.cascade());
    }
  }

  private static void renameConstraint(
      DdlContext context, Table table, AlterAction.RenameConstraint action) {
    Constraint constraint = resolveConstraint(table, action.name());
    if (constraint instanceof Constraint.Unique unique) {
      ObjectAlteration.renameIndex(context, table.getIndex(unique.indexOid()), action.newName());
    } else {
      ConstraintDdl.checkNewName(table, action.newName());
      context.editor.put(table.withConstraint(constraint.withName(action.newName())));
    }
  }

  private static Sequence getIdentitySequence(DdlContext context, Table table, int position) {
    return Objects.requireNonNull(context.getCatalog().findOwnedSequence(table.oid(), position));
  }

  private static SqlException createNotIdentityError(Table table, Column column) {
    return createColumnError(
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, table, column, "is not an identity column");
  }

  private static SqlException createDuplicateColumnError(Table table, String name) {
    return createColumnError(
        SqlState.DUPLICATE_COLUMN,
        table,
        table.columns().get(table.findColumn(name)),
        "already exists");
  }

  private static SqlException createColumnError(
      SqlState state, Table table, Column column, String predicate) {
    return new SqlException(
        state,
        "column \"" + column.name() + "\" of relation \"" + table.name() + "\" " + predicate);
  }

  static SqlException createMissingError(
      SqlState state, String kindName, String name, Relation table) {
    return new SqlException(
        state, kindName + " \"" + name + "\" of relation \"" + table.name() + "\" does not exist");
  }
}
