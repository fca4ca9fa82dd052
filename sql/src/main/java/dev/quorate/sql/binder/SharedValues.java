package dev.quorate.sql.binder;

import dev.quorate.sql.expression.Let;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Scalars;
import dev.quorate.sql.expression.Slot;
import dev.quorate.sql.planner.SlotAllocator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/**
 * The volatile operands of one construct that reads them several times, but evaluates them once.
 */
final class SharedValues {
  private final SlotAllocator allocator;
  private final SequencedMap<Slot, Scalar> valuesBySlot = new LinkedHashMap<>();

  SharedValues(Scope scope) {
    allocator = scope.statement.slots;
  }

  /** Returns what the construct reads in place of {@code value}. */
  Scalar shareValue(Scalar value) {
    if (!Scalars.isVolatile(value)) {
      return value;
    }
    Slot slot = allocator.allocate(Collations.deriveType(value), "?column?");
    valuesBySlot.put(slot, value);
    return slot;
  }

  /** Returns {@code firstReader}, preceded by the evaluation of the values. */
  Scalar prependTo(Scalar firstReader) {
    Scalar result = firstReader;
    for (Map.Entry<Slot, Scalar> entry : valuesBySlot.reversed().entrySet()) {
      result = new Let(entry.getKey(), entry.getValue(), result);
    }
    return result;
  }
}
