package dev.quorate.sql.expression;

import dev.quorate.sql.type.DataType;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A position in the frame, and the expression that reads it. */
public record Slot(int index, DataType type, String name) implements Scalar {
  public static final int NO_INDEX = -1;

  public static int[] toIndexes(List<Slot> slots) {
    int[] indexes = new int[slots.size()];
    Arrays.setAll(indexes, i -> slots.get(i).index());
    return indexes;
  }

  public static void clearAll(int[] indexes, Object[] frame) {
    for (int index : indexes) {
      frame[index] = null;
    }
  }

  @Override
  public @Nullable Object evaluate(Object[] frame, EvaluationContext context) {
    return frame[index];
  }

  @Override
  public void collectSlots(BitSet slots) {
    slots.set(index);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Slot slot && slot.index == index;
  }

  @Override
  public int hashCode() {
    return index;
  }

  @Override
  public boolean isLeakproofNode() {
    return true;
  }

  @Override
  public String toString() {
    return name;
  }
}
