package dev.quorate.sql.expression;

import dev.quorate.transaction.StatementMemory;
import org.jspecify.annotations.Nullable;

/**
 * The arguments, the variables or some pending operands of one active call. The values of all calls
 * on a thread are live at once, so the statement reserves their sum.
 */
public final class RoutineMemory implements AutoCloseable {
  private static final int SLOT_BYTES = 16;

  private static final ThreadLocal<@Nullable RoutineMemory> INNERMOST = new ThreadLocal<>();

  private final @Nullable RoutineMemory caller;
  private final Object[] values;

  /** Estimates a value of the running statement that is in no list, such as an input of a scan. */
  private long largestResultBytes;

  /** The largest version of the settings, which an exception handler can keep. */
  private long settingsBytes;

  private RoutineMemory(@Nullable RoutineMemory caller, Object[] values) {
    this.caller = caller;
    this.values = values;
  }

  /** Counts the elements of {@code values}, which may change, until the result is closed. */
  public static RoutineMemory open(Object[] values) {
    RoutineMemory caller = INNERMOST.get();
    long resultBytes = StatementMemory.takeLargestNewValueBytes();
    if (caller != null) {
      caller.largestResultBytes = Math.max(caller.largestResultBytes, resultBytes);
    }
    RoutineMemory memory = new RoutineMemory(caller, values);
    StatementMemory.reserveLiveValues(memory::measureCalls);
    INNERMOST.set(memory);
    return memory;
  }

  /** Is {@link #open} without a measurement, which is left to a nested call. */
  static RoutineMemory openForOperands(Object[] operands) {
    RoutineMemory memory = new RoutineMemory(INNERMOST.get(), operands);
    INNERMOST.set(memory);
    return memory;
  }

  /** Follows the assignment of {@code value} to a variable, and may throw 53200. */
  public static void recordAssignment(@Nullable Object value) {
    if (value != null && !(value instanceof Long) && !(value instanceof Boolean)) {
      RoutineMemory innermost = INNERMOST.get();
      if (innermost != null) {
        StatementMemory.reserveLiveValues(innermost::measureCalls);
      }
    }
  }

  /** Precedes a statement of the innermost call, when none of its operands is pending. */
  public static void forgetOperands() {
    var _ = StatementMemory.takeLargestNewValueBytes();
    RoutineMemory innermost = INNERMOST.get();
    if (innermost != null) {
      innermost.largestResultBytes = 0;
    }
  }

  /** Counts a new version of the session's settings until the innermost call ends. */
  public static void recordSettings(long sizeBytes) {
    StatementMemory.countNewValue(sizeBytes);
    RoutineMemory innermost = INNERMOST.get();
    if (innermost != null) {
      innermost.settingsBytes = Math.max(innermost.settingsBytes, sizeBytes);
    }
  }

  /** A value that is passed down unchanged counts once. */
  private long measureCalls() {
    SharedValueMeter meter = new SharedValueMeter();
    long totalBytes = 0;
    for (RoutineMemory call = this; call != null; call = call.caller) {
      long callBytes = (long) SLOT_BYTES * call.values.length;
      for (Object value : call.values) {
        callBytes += meter.measureValue(value);
      }
      totalBytes += Math.max(callBytes, Math.max(call.largestResultBytes, call.settingsBytes));
    }
    return totalBytes;
  }

  @Override
  public void close() {
    var _ = StatementMemory.takeLargestNewValueBytes();
    INNERMOST.set(caller);
  }
}
