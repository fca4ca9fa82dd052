package dev.quorate.sql.runtime;

import dev.quorate.sql.effect.Effect;
import dev.quorate.sql.effect.PlanEffects;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.function.Signature;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Passes calls from a statement on a replica to its session, which makes them on the coordinator.
 * The statement is suspended during each call, so it keeps its snapshot and runs only once.
 */
public final class ForwardedFunctionCalls {
  /** An operation on state that only the coordinator has. */
  public sealed interface Call {}

  /** Its result is the function's in text format, or null. */
  public record FunctionCall(Signature signature, PlanEffects effects, List<String> arguments)
      implements Call {}

  /** A LOCK statement of a routine. Its result is null. */
  public record TableLock(String sql) implements Call {}

  /** Its result is a {@code SequenceState}, or null if the sequence has none. */
  public record SequenceRead(long sequenceId) implements Call {}

  /** The outcome of a call. */
  public record Result(@Nullable Object value, List<Notice> notices, @Nullable SqlException error) {
    public static Result createFailure(SqlException error) {
      return new Result(null, List.of(), error);
    }
  }

  private static final PlanEffects DRAWING_EFFECTS =
      PlanEffects.of(
          Effect.CHANGES_SEQUENCE, Effect.GENERATES_VALUES, Effect.CALLS_VOLATILE_FUNCTION);

  private volatile boolean mayForwardStatement;
  private volatile @Nullable Call pendingCall;
  private volatile @Nullable Result result;

  /** Returns the result of {@code call}, which the session sets while {@code suspension} blocks. */
  Result awaitResult(Call call, Runnable suspension) {
    result = null;
    pendingCall = call;
    try {
      suspension.run();
    } finally {
      pendingCall = null;
    }
    return Objects.requireNonNull(result, "result");
  }

  /** Precedes each statement. */
  public void setMayForwardStatement(boolean mayForwardStatement) {
    this.mayForwardStatement = mayForwardStatement;
  }

  /**
   * Returns whether the coordinator is to run all of a statement whose plan has {@code effects},
   * instead of each call: it draws from sequences, and uses no table or routine.
   */
  public boolean forwardsStatement(PlanEffects effects) {
    return mayForwardStatement
        && effects.contains(Effect.CHANGES_SEQUENCE)
        && DRAWING_EFFECTS.containsAll(effects);
  }

  public @Nullable Call getPendingCall() {
    return pendingCall;
  }

  /** Precedes the request that continues the statement. */
  public void setResult(Result newResult) {
    result = newResult;
  }
}
