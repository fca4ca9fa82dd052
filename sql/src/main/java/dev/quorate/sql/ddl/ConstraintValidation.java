package dev.quorate.sql.ddl;

import dev.quorate.sql.catalog.Constraint;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.ddl.TableSweep.EncodedPart;
import dev.quorate.sql.dml.ForeignKeyMapping;
import dev.quorate.sql.dml.TimeZoneGuard;
import dev.quorate.sql.dml.Violations;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Scalars;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.transaction.ColumnMasks;
import dev.quorate.transaction.Key;
import dev.quorate.transaction.SnapshotReader;
import dev.quorate.transaction.TableLockMode;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Checks the rows of a table against a CHECK constraint or a foreign key. */
final class ConstraintValidation {
  private static final int MAX_REMEMBERED_KEY_COUNT = 200_000;

  /** {@code action} reads {@code columns} of a row, and throws if they violate the constraint. */
  private record RowCheck(BitSet columns, Consumer<Object[]> action) {}

  private ConstraintValidation() {}

  /** Checks the rows while locks keep the writers of {@code table} and of its parent out. */
  static void checkLockedRows(DdlContext context, Table table, Constraint constraint) {
    RowCheck check =
        compileCheck(
            context,
            table,
            constraint,
            key -> context.transaction.get(key, ColumnMasks.NONE) != null);
    TableSweep.visitRowsAsCaller(
        context, table, check.columns(), EncodedPart.NONE, (_, row) -> check.action().accept(row));
  }

  /**
   * Executes VALIDATE CONSTRAINT, without blocking writers. They have enforced the constraint since
   * it was added, so if it holds in one later snapshot, it holds from then on.
   */
  static void validate(DdlContext context, Table table, Constraint constraint) {
    if (constraint instanceof Constraint.Check check && check.validated()) {
      return;
    }
    if (constraint instanceof Constraint.ForeignKey foreignKey) {
      if (foreignKey.validated()) {
        return;
      }
      context.lockTable(foreignKey.referencedTableOid(), TableLockMode.ROW_SHARE);
    }
    try (SnapshotReader reader = context.transaction.openSnapshotReader()) {
      RowCheck check = compileCheck(context, table, constraint, key -> reader.get(key) != null);
      TableSweep.visitSnapshotRows(context, reader, table, check.columns(), check.action());
    }
    markValidated(context, table, constraint);
  }

  static void markValidated(DdlContext context, Table table, Constraint constraint) {
    context.editor.put(
        table.withConstraint(
            constraint instanceof Constraint.Check check
                ? check.withValidated(true)
                : ((Constraint.ForeignKey) constraint).asValidated()));
  }

  private static RowCheck compileCheck(
      DdlContext context, Table table, Constraint constraint, Predicate<byte[]> hasParentKey) {
    return switch (constraint) {
      case Constraint.Check check -> compileCondition(context, table, check);
      case Constraint.ForeignKey key -> compileForeignKey(context, table, key, hasParentKey);
      case Constraint.Unique _ ->
          throw new SqlException(
              SqlState.WRONG_OBJECT_TYPE,
              "constraint \"%s\" of relation \"%s\" is not a foreign key or check constraint"
                  .formatted(constraint.name(), table.name()));
    };
  }

  private static RowCheck compileCondition(
      DdlContext context, Table table, Constraint.Check check) {
    ExecutionContext execution = context.createExecutionContext();
    TimeZoneGuard.requireStoredRules(execution, table, check.expression());
    Scalar condition = context.createExpressions(table).compileCheck(check.expression());
    return new RowCheck(
        Scalars.getSlots(condition),
        row -> {
          if (condition.evaluate(row, execution) instanceof Boolean holds && !holds) {
            String message =
                "check constraint \"%s\" of relation \"%s\" is violated by some row"
                    .formatted(check.name(), table.name());
            throw Violations.create(execution, SqlState.CHECK_VIOLATION, table, message, null)
                .with(SqlException.Field.CONSTRAINT, check.name());
          }
        });
  }

  private static RowCheck compileForeignKey(
      DdlContext context,
      Table table,
      Constraint.ForeignKey foreignKey,
      Predicate<byte[]> hasParentKey) {
    ExecutionContext execution = context.createExecutionContext();
    ForeignKeyMapping mapping = new ForeignKeyMapping(context.getCatalog(), table, foreignKey);
    BitSet columns = new BitSet();
    foreignKey.columns().forEach(columns::set);
    Set<Key> foundKeys = new HashSet<>();
    return new RowCheck(
        columns,
        row -> {
          ForeignKeyMapping.Reference reference = mapping.fromChildRow(execution, row);
          if (reference == null) {
            mapping.checkNulls(execution, row);
          } else if (foundKeys.add(new Key(reference.key()))) {
            if (!hasParentKey.test(reference.key())) {
              throw mapping.createMissingParentError(execution, reference);
            }
            if (foundKeys.size() > MAX_REMEMBERED_KEY_COUNT) {
              foundKeys.clear();
            }
          }
        });
  }
}
