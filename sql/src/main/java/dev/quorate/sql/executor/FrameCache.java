package dev.quorate.sql.executor;

import dev.quorate.sql.expression.EvaluationContext;
import dev.quorate.sql.type.Values;
import dev.quorate.transaction.StatementMemory;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One cached value in the frame, valid while the slots that it was computed from keep their values.
 * With no dependency, the value is computed once for each execution.
 */
public record FrameCache(int stateSlot, int[] dependencySlots) {
  /** A cached value and the values of the dependencies. */
  record Entry(@Nullable Object value, Object[] dependencies) {}

  /** Returns the entry, or null if there is none for the current values of the dependencies. */
  @Nullable Entry findEntry(Object[] frame) {
    if (!(frame[stateSlot] instanceof Entry entry)) {
      return null;
    }
    for (int i = 0; i < dependencySlots.length; i++) {
      if (!Objects.equals(frame[dependencySlots[i]], entry.dependencies()[i])) {
        return null;
      }
    }
    return entry;
  }

  /**
   * Returns the cached value, which {@code source} computes if there is none. The partitions of a
   * {@link Gather} share a value that has no dependency: one computes it while the others wait.
   */
  @Nullable Object getValue(
      Object[] frame, EvaluationContext context, Supplier<@Nullable Object> source) {
    Entry entry = findEntry(frame);
    if (entry != null) {
      return entry.value();
    }
    Object[] leaderFrame =
        dependencySlots.length == 0 && context instanceof QueryContext query
            ? query.getLeaderFrame()
            : null;
    if (leaderFrame == null) {
      Object value = source.get();
      putValue(frame, value);
      return value;
    }
    synchronized (leaderFrame) {
      if (leaderFrame[stateSlot] == null) {
        putValue(leaderFrame, source.get());
      }
      frame[stateSlot] = leaderFrame[stateSlot];
    }
    return ((Entry) frame[stateSlot]).value();
  }

  /** Returns whether an entry in {@code frame} keeps a dependency that needs a reservation. */
  static boolean hasLargeDependency(Object[] frame) {
    return Arrays.stream(frame)
        .anyMatch(state ->
            state instanceof Entry entry
                && Values.estimateRowBytes(entry.dependencies())
                    >= StatementMemory.MIN_LARGE_BYTES);
  }

  /** Returns a copy of {@code frame} with no cached values. */
  static Object[] copyFrame(Object[] frame) {
    Object[] copy = frame.clone();
    Arrays.setAll(copy, slot -> copy[slot] instanceof Entry ? null : copy[slot]);
    return copy;
  }

  /** Frees the values of a copied frame that it does not share. */
  static void releaseFrame(Object[] frame) {
    for (Object state : frame) {
      if (state instanceof Entry(Spillable value, Object[] dependencies)
          && dependencies.length > 0) {
        value.close();
      }
    }
  }

  /** Caches {@code value}, and frees the temporary file of the value that it replaces. */
  void putValue(Object[] frame, @Nullable Object value) {
    if (frame[stateSlot] instanceof Entry old && old.value() instanceof Spillable spillable) {
      spillable.close();
    }
    Object[] dependencies = new Object[dependencySlots.length];
    for (int i = 0; i < dependencies.length; i++) {
      dependencies[i] = frame[dependencySlots[i]];
    }
    frame[stateSlot] = new Entry(value, dependencies);
  }
}
