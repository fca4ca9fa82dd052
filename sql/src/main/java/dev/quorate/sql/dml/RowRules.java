package dev.quorate.sql.dml;

import dev.quorate.sql.catalog.Column;
import dev.quorate.sql.catalog.Constraint;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.expression.DetachedContext;
import dev.quorate.sql.expression.EvaluationContext;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Scalars;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.type.DataType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The generated columns, NOT NULL and CHECK constraints that a set of written columns affects. */
final class RowRules {
  /** {@code domainCheck} reads the computed value, and has the settings of the session. */
  private record Generated(int position, Scalar value, Scalar domainCheck) {}

  private record Check(String name, Scalar condition) {}

  private static final Object[] NO_PARAMETERS = {};

  private final Table table;
  private final Generated[] generatedColumns;
  private final int[] notNullPositions;
  private final Check[] checks;
  private final @Nullable PartitionConstraint partitionConstraint;
  private final BitSet changedColumns;
  private final BitSet readColumns = new BitSet();
  private final boolean hasOtherTimeZoneRules;
  private final boolean needsSession;

  /** Creates the rules of a new row. */
  RowRules(TableExpressions expressions) {
    this(expressions, getAllColumns(expressions.getTable()), true);
  }

  /** Creates the rules of an update of {@code assignedColumns}. */
  RowRules(TableExpressions expressions, BitSet assignedColumns) {
    this(expressions, assignedColumns, false);
  }

  private RowRules(TableExpressions expressions, BitSet assignedColumns, boolean isNewRow) {
    table = expressions.getTable();
    changedColumns = (BitSet) assignedColumns.clone();
    List<String> evaluatedExpressions = new ArrayList<>();
    List<Generated> generated = new ArrayList<>();
    for (int position = 0; position < table.columns().size(); position++) {
      Column column = table.columns().get(position);
      if (column.generation() == Column.Generation.STORED && column.expression() != null) {
        Scalar value = expressions.compileGeneratedValue(column);
        if (assignedColumns.get(position) || Scalars.getSlots(value).intersects(assignedColumns)) {
          generated.add(new Generated(position, value, expressions.compileDomainCheck(position)));
          evaluatedExpressions.add(column.expression());
          changedColumns.set(position);
          value.collectSlots(readColumns);
        }
      }
    }
    generatedColumns = generated.toArray(Generated[]::new);
    notNullPositions =
        changedColumns.stream()
            .filter(position -> table.columns().get(position).notNull())
            .toArray();
    List<Check> affected = new ArrayList<>();
    for (Constraint.Check check : table.getConstraints(Constraint.Check.class)) {
      Scalar condition = expressions.compileCheck(check.expression());
      if (isNewRow
          || !check.validated()
          || !Scalars.isImmutable(condition)
          || Scalars.getSlots(condition).intersects(changedColumns)
          || readsComposite(condition)) {
        affected.add(new Check(check.name(), condition));
        evaluatedExpressions.add(check.expression());
        condition.collectSlots(readColumns);
      }
    }
    PartitionConstraint constraint =
        table.partition() == null ? null : new PartitionConstraint(expressions);
    partitionConstraint =
        constraint != null && constraint.getColumns().intersects(changedColumns)
            ? constraint
            : null;
    if (partitionConstraint != null) {
      readColumns.or(partitionConstraint.getColumns());
      evaluatedExpressions.addAll(expressions.getCatalog().listPartitionKeyExpressions(table));
    }
    affected.sort(Comparator.comparing(Check::name));
    checks = affected.toArray(Check[]::new);
    hasOtherTimeZoneRules =
        evaluatedExpressions.stream().anyMatch(expressions.getCatalog()::hasOtherTimeZoneRules);
    needsSession =
        hasOtherTimeZoneRules
            || generatedColumns.length > 0
            || partitionConstraint != null
            || affected.stream()
                .map(Check::condition)
                .anyMatch(condition ->
                    !Scalars.isImmutable(condition) || Scalars.callsUserRoutine(condition));
  }

  /** A change of a row type's fields validates no check. */
  private boolean readsComposite(Scalar condition) {
    return Scalars.getSlots(condition).stream()
        .anyMatch(position ->
            position < table.columns().size()
                && table.columns().get(position).type().contains(DataType::isComposite));
  }

  static BitSet getAllColumns(Table table) {
    BitSet columns = new BitSet();
    columns.set(0, table.columns().size());
    return columns;
  }

  /** Returns the assigned columns and the generated ones that follow from them. */
  BitSet getChangedColumns() {
    return changedColumns;
  }

  BitSet getReadColumns() {
    return readColumns;
  }

  /** Returns whether {@link #completeAndTest} may run again for one row. */
  boolean isRepeatable() {
    return Arrays.stream(checks).allMatch(check -> Scalars.isRepeatable(check.condition()))
        && Arrays.stream(generatedColumns)
            .allMatch(column ->
                Scalars.isRepeatable(column.value()) && Scalars.isRepeatable(column.domainCheck()));
  }

  /** Sets the generated columns of {@code row}, and returns whether it meets the constraints. */
  boolean completeAndTest(ExecutionContext context, Object[] row) {
    if (hasOtherTimeZoneRules) {
      throw TimeZoneGuard.createError(context, table);
    }
    long rowBytes = 0;
    for (Generated generated : generatedColumns) {
      row[generated.position()] = generated.value().evaluate(row, context.forStoredExpressions());
      var _ = generated.domainCheck().evaluate(row, context);
      rowBytes = Scalars.reserveRow(rowBytes, generated.value(), row[generated.position()]);
    }
    for (int position : notNullPositions) {
      if (row[position] == null) {
        return false;
      }
    }
    for (Check check : checks) {
      if (isViolated(check, context, row)) {
        return false;
      }
    }
    return partitionConstraint == null || partitionConstraint.test(context, row);
  }

  /**
   * Returns whether {@code row} is known to pass {@link #completeAndTest} unchanged. Any thread may
   * call it, and it has no effect.
   */
  boolean passesWithoutSession(Object[] row) {
    if (needsSession) {
      return false;
    }
    for (int position : notNullPositions) {
      if (row[position] == null) {
        return false;
      }
    }
    try {
      for (Check check : checks) {
        if (isViolated(check, new DetachedContext(NO_PARAMETERS), row)) {
          return false;
        }
      }
      return true;
    } catch (SqlException _) {
      return false;
    }
  }

  /** Returns the error for a complete {@code row} that failed {@link #completeAndTest}. */
  SqlException createViolation(ExecutionContext context, Object[] row) {
    String detail = Violations.describeRow(context, table, row);
    for (int position : notNullPositions) {
      if (row[position] == null) {
        String name = table.columns().get(position).name();
        String message =
            "null value in column \""
                + name
                + "\" of relation \""
                + table.name()
                + "\" violates not-null constraint";
        return Violations.create(context, SqlState.NOT_NULL_VIOLATION, table, message, detail)
            .with(SqlException.Field.COLUMN, name);
      }
    }
    if (partitionConstraint != null && !partitionConstraint.test(context, row)) {
      return partitionConstraint.createViolation(context, row);
    }
    // A volatile condition may hold this time; the last constraint is then named.
    int index = 0;
    while (index < checks.length - 1 && !isViolated(checks[index], context, row)) {
      index++;
    }
    String name = checks[index].name();
    String message =
        "new row for relation \"" + table.name() + "\" violates check constraint \"" + name + "\"";
    return Violations.create(context, SqlState.CHECK_VIOLATION, table, message, detail)
        .with(SqlException.Field.CONSTRAINT, name);
  }

  private static boolean isViolated(Check check, EvaluationContext context, Object[] row) {
    return check.condition().evaluate(row, context) instanceof Boolean holds && !holds;
  }
}
