package dev.quorate.sql.function;

import dev.quorate.sql.effect.PlanEffects;
import dev.quorate.sql.type.DataType;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One overload of a function or operator.
 *
 * @param factory receives the resolved parameter types and returns the code for them
 */
public record FunctionDefinition(
    Signature signature,
    Kind kind,
    Volatility volatility,
    PlanEffects effects,
    boolean isStrict,
    boolean isLeakproof,
    @Nullable Comparison comparison,
    Function<List<DataType>, ? extends Implementation> factory) {
  /** Where a call may appear. */
  public enum Kind {
    SCALAR,
    SET_RETURNING,
    AGGREGATE,
    WINDOW
  }
}
