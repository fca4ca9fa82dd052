package dev.quorate.sql.executor;

import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Scalars;
import dev.quorate.sql.expression.Slot;
import java.util.List;

/** Computes slots for each input row. */
public final class Project implements Operator {
  private final Operator input;
  private final int[] slots;
  private final Scalar[] values;

  public Project(Operator input, List<Slot> slots, List<Scalar> values) {
    this.input = input;
    this.slots = Slot.toIndexes(slots);
    this.values = values.toArray(Scalar[]::new);
  }

  public Operator getInput() {
    return input;
  }

  @Override
  public Cursor open(Object[] frame, QueryContext context) {
    return new PipelineCursor(input.open(frame, context)) {
      @Override
      public boolean next() {
        if (!source.next()) {
          return false;
        }
        long rowBytes = 0;
        for (int i = 0; i < slots.length; i++) {
          Object value = values[i].evaluate(frame, context);
          frame[slots[i]] = value;
          rowBytes = Scalars.reserveRow(rowBytes, values[i], value);
        }
        return true;
      }
    };
  }

  @Override
  public OperatorDescription describe() {
    return OperatorDescription.of("Project", input).withDetail("Output", List.of(values));
  }
}
