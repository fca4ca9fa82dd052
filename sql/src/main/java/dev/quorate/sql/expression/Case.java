package dev.quorate.sql.expression;

import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.Values;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * CASE. {@code branches} alternates tests and results.
 *
 * @param operand if not null, each test is a value of the same type to compare it with
 */
public record Case(DataType type, @Nullable Scalar operand, List<Scalar> branches, Scalar fallback)
    implements Scalar {
  @Override
  public @Nullable Object evaluate(Object[] frame, EvaluationContext context) {
    Object value = operand == null ? null : operand.evaluate(frame, context);
    for (int i = 0; i < branches.size(); i += 2) {
      Scalar test = branches.get(i);
      boolean isSelected =
          operand == null
              ? test.test(frame, context)
              : value != null
                  && Values.compareNullsLast(operand.type(), value, test.evaluate(frame, context))
                      == 0;
      if (isSelected) {
        return branches.get(i + 1).evaluate(frame, context);
      }
    }
    return fallback.evaluate(frame, context);
  }

  @Override
  public List<Scalar> getChildren() {
    List<Scalar> children = new ArrayList<>(branches);
    children.add(fallback);
    if (operand != null) {
      children.add(operand);
    }
    return children;
  }

  @Override
  public Scalar withChildren(List<Scalar> children) {
    return new Case(
        type,
        operand == null ? null : children.getLast(),
        List.copyOf(children.subList(0, branches.size())),
        children.get(branches.size()));
  }

  @Override
  public boolean isLeakproofNode() {
    return operand == null || Compare.isLeakproofFor(operand.type());
  }

  @Override
  public String toString() {
    StringBuilder text = new StringBuilder(operand == null ? "CASE" : "CASE " + operand);
    for (int i = 0; i < branches.size(); i++) {
      text.append(i % 2 == 0 ? " WHEN " : " THEN ").append(branches.get(i));
    }
    return text + " ELSE " + fallback + " END";
  }
}
