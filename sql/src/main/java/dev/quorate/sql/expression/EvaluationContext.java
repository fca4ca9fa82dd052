package dev.quorate.sql.expression;

import dev.quorate.sql.function.FunctionContext;

/** What an expression reads besides the frame. */
public interface EvaluationContext extends FunctionContext {
  /** Returns the values of {@code $1}, {@code $2}, and so on. The array is never modified. */
  Object[] getParameters();

  /** Returns whether the running statement has changed a setting, which stable functions read. */
  default boolean hasChangedSettings() {
    return false;
  }
}
