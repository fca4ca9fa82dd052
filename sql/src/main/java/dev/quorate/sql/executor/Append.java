package dev.quorate.sql.executor;

import java.util.List;
import java.util.Map;

/** Concatenates inputs that all write the same slots. */
public record Append(List<Operator> inputs) implements Operator {
  @Override
  public Cursor open(Object[] frame, QueryContext context) {
    return new Cursor() {
      private int nextInputIndex;
      private Cursor current = EMPTY;

      @Override
      public boolean next() {
        while (!current.next()) {
          close();
          if (nextInputIndex == inputs.size()) {
            return false;
          }
          current = inputs.get(nextInputIndex++).open(frame, context);
        }
        return true;
      }

      @Override
      public void close() {
        current.close();
        current = EMPTY;
      }
    };
  }

  @Override
  public OperatorDescription describe() {
    return new OperatorDescription("Append", Map.of(), inputs);
  }
}
