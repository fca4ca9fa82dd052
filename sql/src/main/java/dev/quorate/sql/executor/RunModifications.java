package dev.quorate.sql.executor;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Runs the data-modifying common table expressions to completion, and then the statement. */
public record RunModifications(List<Operator> modifications, Operator input) implements Operator {
  @Override
  public Cursor open(Object[] frame, QueryContext context) {
    for (Operator modification : modifications) {
      try (Cursor rows = modification.open(frame, context)) {
        boolean hasRow = true;
        while (hasRow) {
          hasRow = rows.next();
        }
      }
    }
    return input.open(frame, context);
  }

  @Override
  public Description describe() {
    List<Operator> inputs = new ArrayList<>(modifications);
    inputs.add(input);
    return new Description("With", Map.of(), inputs);
  }
}
