package dev.quorate.cluster.faults;

import com.google.errorprone.annotations.FormatMethod;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The counterexamples to each promise. */
final class Violations {
  private static final int EXAMPLE_COUNT = 3;

  private final Map<Promise, List<String>> descriptions = new EnumMap<>(Promise.class);

  @FormatMethod
  void add(Promise promise, String format, Object... arguments) {
    descriptions.computeIfAbsent(promise, _ -> new ArrayList<>()).add(format.formatted(arguments));
  }

  Set<Promise> getBrokenPromises() {
    return descriptions.keySet();
  }

  /** Lists each broken promise with its first examples. */
  @Override
  public String toString() {
    StringBuilder text = new StringBuilder();
    descriptions.forEach((promise, examples) -> {
      text.append("%s: %d violations%n".formatted(promise, examples.size()));
      examples.stream().limit(EXAMPLE_COUNT).forEach(line -> text.append("  " + line + "\n"));
    });
    return text.toString();
  }
}
