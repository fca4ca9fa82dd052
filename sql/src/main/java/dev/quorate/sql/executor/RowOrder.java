package dev.quorate.sql.executor;

import dev.quorate.sql.expression.OrderKey;
import dev.quorate.sql.expression.Slot;
import dev.quorate.sql.type.DataType;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Compares and hashes rows by their leading values, one for each key. */
public final class RowOrder implements Comparator<Object[]> {
  private final List<OrderKey> keys;
  private final DataType[] types;
  private final boolean[] isDescending;
  private final boolean[] isNullsFirst;

  /** The slot of each key, for the methods that read a frame; they require keys that are slots. */
  private final int[] slots;

  public RowOrder(List<OrderKey> keys) {
    this.keys = List.copyOf(keys);
    this.types = new DataType[keys.size()];
    this.isDescending = new boolean[keys.size()];
    this.isNullsFirst = new boolean[keys.size()];
    this.slots = new int[keys.size()];
    for (int i = 0; i < types.length; i++) {
      OrderKey key = keys.get(i);
      types[i] = key.value().type();
      isDescending[i] = key.isDescending();
      isNullsFirst[i] = key.isNullsFirst();
      slots[i] = key.value() instanceof Slot slot ? slot.index() : Slot.NO_INDEX;
    }
  }

  List<OrderKey> getKeys() {
    return keys;
  }

  int getKeyCount() {
    return types.length;
  }

  @Override
  public int compare(Object[] left, Object[] right) {
    for (int i = 0; i < types.length; i++) {
      int result = compareValues(i, left[i], right[i]);
      if (result != 0) {
        return result;
      }
    }
    return 0;
  }

  int compareValues(int keyIndex, @Nullable Object left, @Nullable Object right) {
    if (left == null || right == null) {
      int nullsLastResult = Boolean.compare(left == null, right == null);
      return isNullsFirst[keyIndex] ? -nullsLastResult : nullsLastResult;
    }
    DataType type = types[keyIndex];
    return isDescending[keyIndex] ? type.compare(right, left) : type.compare(left, right);
  }

  int computeHash(Object[] row) {
    int hash = 0;
    for (int i = 0; i < types.length; i++) {
      hash = (hash + (row[i] == null ? 0 : types[i].hash(row[i]))) * 0x9e3779b9;
      hash ^= hash >>> 15;
    }
    return hash;
  }

  /**
   * Returns whether the key of {@code row} is one unsigned 32-bit integer. {@link #computeHash} is
   * a bijection on those.
   */
  boolean hasExactHash(Object[] row) {
    return types.length == 1 && row[0] instanceof Long value && value >>> Integer.SIZE == 0;
  }

  Object[] captureKey(Object[] frame) {
    Object[] key = new Object[slots.length];
    copyKey(frame, key);
    return key;
  }

  void copyKey(Object[] frame, Object[] key) {
    for (int i = 0; i < slots.length; i++) {
      key[i] = frame[slots[i]];
    }
  }

  /** Returns whether the frame holds the key with which {@code row} starts. */
  boolean isCurrentKey(Object[] row, Object[] frame) {
    for (int i = 0; i < slots.length; i++) {
      if (compareValues(i, row[i], frame[slots[i]]) != 0) {
        return false;
      }
    }
    return true;
  }
}
