package dev.quorate.sql.executor;

import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Scalars;
import dev.quorate.sql.expression.Slot;
import java.util.Arrays;
import java.util.List;

/** Produces rows of expressions: VALUES, and the one empty row of a SELECT with no FROM. */
public final class ValuesScan implements Operator {
  private final int[] slots;
  private final Scalar[][] rows;

  public ValuesScan(List<Slot> slots, List<List<Scalar>> rows) {
    this.slots = Slot.toIndexes(slots);
    this.rows = new Scalar[rows.size()][];
    Arrays.setAll(this.rows, i -> rows.get(i).toArray(Scalar[]::new));
  }

  @Override
  public Cursor open(Object[] frame, QueryContext context) {
    return new Cursor() {
      private int rowIndex;

      @Override
      public boolean next() {
        if (rowIndex == rows.length) {
          return false;
        }
        context.chargeWork(1);
        Scalar[] row = rows[rowIndex++];
        long rowBytes = 0;
        for (int i = 0; i < slots.length; i++) {
          frame[slots[i]] = row[i].evaluate(frame, context);
          rowBytes = Scalars.reserveRow(rowBytes, row[i], frame[slots[i]]);
        }
        return true;
      }
    };
  }

  @Override
  public OperatorDescription describe() {
    return OperatorDescription.of(slots.length == 0 ? "Result" : "Values Scan");
  }
}
