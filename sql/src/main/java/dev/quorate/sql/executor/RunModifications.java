package dev.quorate.sql.executor;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Runs the statement, and then completes the data-modifying common table expressions that it has
 * not read to their end. As in PostgreSQL, the last one completes first.
 */
public record RunModifications(List<Operator> modifications, Operator input) implements Operator {
  @Override
  public Cursor open(Object[] frame, QueryContext context) {
    return new PipelineCursor(input.open(frame, context)) {
      @Override
      public boolean next() {
        if (source.next()) {
          return true;
        }
        modifications.reversed().forEach(modification -> runToEnd(modification, frame, context));
        return false;
      }
    };
  }

  private static void runToEnd(Operator modification, Object[] frame, QueryContext context) {
    try (Cursor rows = modification.open(frame, context)) {
      boolean hasRow = true;
      while (hasRow) {
        hasRow = rows.next();
      }
    }
  }

  @Override
  public OperatorDescription describe() {
    List<Operator> inputs = new ArrayList<>(modifications);
    inputs.add(input);
    return new OperatorDescription("With", Map.of(), inputs);
  }
}
