package dev.quorate.sql.runtime;

import dev.quorate.sql.type.Values;
import dev.quorate.transaction.StatementMemory;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The arguments or the variables of one active call. The values of all calls on a thread are live
 * at once, so the statement reserves their sum.
 */
public final class RoutineMemory implements AutoCloseable {
  private static final int SLOT_BYTES = 16;

  /** A smaller value is not worth a search for its other references. */
  private static final int MIN_SHARED_BYTES = 256;

  private static final ThreadLocal<@Nullable RoutineMemory> INNERMOST = new ThreadLocal<>();

  private final @Nullable RoutineMemory caller;
  private final Object[] values;

  /** An operand that waits for a nested call is in no variable, but is at most this large. */
  private long largestResultBytes;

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

  /** Follows the assignment of {@code value} to a variable, and may throw 53200. */
  public static void recordAssignment(@Nullable Object value) {
    if (value != null && !(value instanceof Long) && !(value instanceof Boolean)) {
      RoutineMemory innermost = INNERMOST.get();
      if (innermost != null) {
        StatementMemory.reserveLiveValues(innermost::measureCalls);
      }
    }
  }

  /** A value that is passed down unchanged counts once. */
  private long measureCalls() {
    Set<Object> counted = Collections.newSetFromMap(new IdentityHashMap<>(4));
    long totalBytes = 0;
    for (RoutineMemory call = this; call != null; call = call.caller) {
      long callBytes = (long) SLOT_BYTES * call.values.length;
      for (Object value : call.values) {
        if (!counted.contains(value)) {
          long sizeBytes = Values.estimateBytes(value);
          callBytes += sizeBytes;
          if (sizeBytes >= MIN_SHARED_BYTES) {
            counted.add(value);
          }
        }
      }
      totalBytes += Math.max(callBytes, call.largestResultBytes);
    }
    return totalBytes;
  }

  @Override
  public void close() {
    var _ = StatementMemory.takeLargestNewValueBytes();
    INNERMOST.set(caller);
  }
}
