package dev.quorate.sql.dml;

import dev.quorate.sql.ast.TriggerStatement;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Scalars;
import dev.quorate.sql.runtime.ExecutionContext;
import java.util.Objects;

/** Inserts rows into one table. */
public sealed class RowInserter extends TableWriter permits PartitionedInserter, ViewInserter {
  private final RowRules rules;

  RowInserter(TableExpressions expressions, RowRules rules) {
    super(expressions, WriteFootprint.ofInsert(expressions), TriggerStatement.Event.INSERT);
    this.rules = rules;
  }

  /** Evaluates a value for every column and inserts the row, unless a trigger skips it. */
  boolean tryInsert(ExecutionContext context, Scalar[] values, Object[] frame) {
    Object[] row = new Object[values.length];
    long rowBytes = 0;
    for (int position = 0; position < row.length; position++) {
      row[position] = values[position].evaluate(frame, context);
      rowBytes = Scalars.reserveRow(rowBytes, values[position], row[position]);
    }
    if (!fireBeforeTriggers(context, row)) {
      return false;
    }
    prepare(context, row);
    insert(context, row);
    return true;
  }

  /** Returns false if a trigger skips {@code row}. Otherwise it has the triggers' values. */
  public boolean fireBeforeTriggers(ExecutionContext context, Object[] row) {
    return triggers == null || triggers.fireBefore(context, null, null, row);
  }

  /** Sets the generated columns of {@code row}, and checks NOT NULL and CHECK. */
  public void prepare(ExecutionContext context, Object[] row) {
    prepareRow(context, rules, null, row);
  }

  /**
   * If {@link #allowsBulkLoad}, returns whether {@code row} can skip {@link #prepare}. Any thread
   * may call it.
   */
  public boolean isValidWithoutSession(Object[] row) {
    return rules.passesWithoutSession(row);
  }

  /** Writes a {@code row} that has been through {@link #prepare}, and returns its key. */
  public byte[] insert(ExecutionContext context, Object[] row) {
    return Objects.requireNonNull(writeRow(context, null, row)).key();
  }
}
