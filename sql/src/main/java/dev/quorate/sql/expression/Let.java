package dev.quorate.sql.expression;

import dev.quorate.sql.type.DataType;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Stores {@code value} in {@code slot}, so that {@code body} can read one evaluation repeatedly.
 */
public record Let(Slot slot, Scalar value, Scalar body) implements Scalar {
  /** Returns the innermost body of {@code scalar}, which reads the slots of the enclosing ones. */
  public static Scalar unwrapBody(Scalar scalar) {
    return scalar instanceof Let let ? unwrapBody(let.body) : scalar;
  }

  @Override
  public DataType type() {
    return body.type();
  }

  @Override
  public @Nullable Object evaluate(Object[] frame, EvaluationContext context) {
    frame[slot.index()] = value.evaluate(frame, context);
    return body.evaluate(frame, context);
  }

  @Override
  public List<Scalar> getChildren() {
    return List.of(value, body);
  }

  @Override
  public Scalar withChildren(List<Scalar> children) {
    return new Let(slot, children.get(0), children.get(1));
  }

  @Override
  public void collectSlots(BitSet slots) {
    BitSet inputs = Scalars.getSlots(getChildren());
    inputs.clear(slot.index());
    slots.or(inputs);
  }

  @Override
  public String toString() {
    return body.toString();
  }
}
