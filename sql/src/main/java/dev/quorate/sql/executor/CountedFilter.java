package dev.quorate.sql.executor;

import dev.quorate.sql.expression.Condition;
import dev.quorate.sql.expression.EvaluationContext;
import dev.quorate.sql.expression.Scalar;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;

/** The filter of a scan under EXPLAIN ANALYZE, which counts the rows that it rejects. */
public record CountedFilter(Scalar condition, LongAdder rejectedCount) implements Condition {
  @Override
  public Object evaluate(Object[] frame, EvaluationContext context) {
    boolean isAccepted = condition.test(frame, context);
    if (!isAccepted) {
      rejectedCount.increment();
    }
    return isAccepted;
  }

  @Override
  public List<Scalar> getChildren() {
    return List.of(condition);
  }

  @Override
  public Scalar withChildren(List<Scalar> children) {
    return new CountedFilter(children.getFirst(), rejectedCount);
  }
}
