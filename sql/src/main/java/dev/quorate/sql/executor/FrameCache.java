package dev.quorate.sql.executor;

import java.util.Objects;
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
