package dev.quorate.sql.executor;

import dev.quorate.sql.expression.Scalars;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What EXPLAIN prints for one operator. */
public record OperatorDescription(
    String title, Map<String, String> details, List<Operator> inputs) {
  public static OperatorDescription of(String title, Operator... inputs) {
    return new OperatorDescription(title, Map.of(), List.of(inputs));
  }

  /** Returns a copy with one more detail, unless {@code value} is null or an empty list. */
  public OperatorDescription withDetail(String label, @Nullable Object value) {
    if (value == null || (value instanceof List<?> list && list.isEmpty())) {
      return this;
    }
    Map<String, String> extended = new LinkedHashMap<>(details);
    extended.put(
        label, value instanceof List<?> list ? Scalars.join(list, ", ") : value.toString());
    return new OperatorDescription(title, extended, inputs);
  }
}
