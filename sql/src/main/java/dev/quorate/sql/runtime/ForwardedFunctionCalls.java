package dev.quorate.sql.runtime;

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

  public @Nullable Call getPendingCall() {
    return pendingCall;
  }

  /** Precedes the request that continues the statement. */
  public void setResult(Result newResult) {
    result = newResult;
  }
}
