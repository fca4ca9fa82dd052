package dev.quorate.sql.executor;

import org.jspecify.annotations.Nullable;

/** Passes on the first of each run of rows with equal keys, for DISTINCT ON. */
public record Unique(Operator input, RowOrder keys) implements Operator {
  @Override
  public Cursor open(Object[] frame, QueryContext context) {
    return new PipelineCursor(input.open(frame, context)) {
      private Object @Nullable [] lastKey;

      @Override
      public boolean next() {
        while (source.next()) {
          if (lastKey == null || !keys.isCurrentKey(lastKey, frame)) {
            lastKey = keys.captureKey(frame);
            return true;
          }
        }
        return false;
      }
    };
  }

  @Override
  public OperatorDescription describe() {
    return OperatorDescription.of("Unique", input);
  }
}
