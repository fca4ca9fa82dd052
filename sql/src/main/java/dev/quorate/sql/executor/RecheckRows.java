package dev.quorate.sql.executor;

import org.jspecify.annotations.Nullable;

/**
 * Applies {@code recheck} to the rows for which a {@link LockRows} in {@code input} has asked for
 * it.
 */
public record RecheckRows(Operator input, FullRecheck recheck) implements Operator {
  @Override
  public Cursor open(Object[] frame, QueryContext context) {
    return new PipelineCursor(input.open(frame, context)) {
      private Object @Nullable [] savedSlots;

      @Override
      public boolean next() {
        while (advanceInput()) {
          if (!recheck.isNeeded(frame)) {
            return true;
          }
          savedSlots = recheck.writtenSlots().captureRow(frame);
          if (recheck.test(frame, context)) {
            return true;
          }
        }
        return false;
      }

      private boolean advanceInput() {
        if (savedSlots != null) {
          recheck.writtenSlots().restoreRow(savedSlots, frame);
          savedSlots = null;
        }
        return source.next();
      }
    };
  }

  @Override
  public OperatorDescription describe() {
    return input.describe();
  }
}
