package dev.quorate.sql.function;

import dev.quorate.sql.type.Interval;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** OVERLAPS, whose periods are each two endpoints, or a start and an interval. */
final class OverlapFunctions {
  private OverlapFunctions() {}

  /** {@code add} adds an interval to a value of {@code type}, and has {@code volatility}. */
  static void register(
      FunctionRegistry.Builder registry,
      String type,
      Volatility volatility,
      Implementation.Binary add) {
    registerEndpoints(registry, type);
    for (String parameters :
        List.of("T, interval, T, interval", "T, T, T, interval", "T, interval, T, T")) {
      registry
          .define("overlaps(" + parameters.replace("T", type) + ") bool")
          .withVolatility(volatility)
          .acceptNulls()
          .asNary((context, arguments) -> {
            Object[] endpoints = arguments.clone();
            for (int start = 0; start < endpoints.length; start += 2) {
              if (arguments[start + 1] instanceof Interval length) {
                endpoints[start + 1] =
                    arguments[start] == null ? null : add.call(context, arguments[start], length);
              }
            }
            return testOverlap(endpoints);
          });
    }
  }

  static void registerEndpoints(FunctionRegistry.Builder registry, String type) {
    registry
        .define("overlaps(T, T, T, T) bool".replace("T", type))
        .acceptNulls()
        .asNary((_, arguments) -> testOverlap(arguments));
  }

  /** A period with one null endpoint has no end. */
  private static @Nullable Boolean testOverlap(Object[] endpoints) {
    Long[] points = Arrays.copyOf(endpoints, endpoints.length, Long[].class);
    Arrays.sort(points, 0, 2, Comparator.nullsLast(Comparator.naturalOrder()));
    Arrays.sort(points, 2, 4, Comparator.nullsLast(Comparator.naturalOrder()));
    if (points[0] == null || points[2] == null) {
      return null;
    }
    int order = points[0].compareTo(points[2]);
    Long earlierEnd = points[order < 0 ? 1 : 3];
    if (order != 0 && earlierEnd != null && Math.max(points[0], points[2]) < earlierEnd) {
      return true;
    }
    return (points[1] == null || points[3] == null) ? null : order == 0;
  }
}
