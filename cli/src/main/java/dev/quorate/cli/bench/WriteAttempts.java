package dev.quorate.cli.bench;

import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Every attempt of a write that committed or got 40001, so none whose node failed. Times are those
 * of {@link System#nanoTime}. Thread-safe.
 */
final class WriteAttempts {
  /** A period in which no write committed. */
  record Outage(long startNanos, long endNanos) {}

  /** A number of attempts, and how many of them got 40001. */
  record Counts(long openCount, long serializationFailureCount) {}

  private record Span(long startNanos, long endNanos, boolean isSerializationFailure) {}

  private final Queue<Span> spans = new ConcurrentLinkedQueue<>();

  void add(long startNanos, long endNanos, boolean isSerializationFailure) {
    spans.add(new Span(startNanos, endNanos, isSerializationFailure));
  }

  Outage findLongestOutage(long fromNanos, long toNanos) {
    long[] commitNanos =
        spans.stream()
            .filter(span -> !span.isSerializationFailure())
            .mapToLong(Span::endNanos)
            .filter(endNanos -> endNanos > fromNanos && endNanos < toNanos)
            .sorted()
            .toArray();
    Outage longest = new Outage(fromNanos, fromNanos);
    for (int index = 0; index <= commitNanos.length; index++) {
      long startNanos = index == 0 ? fromNanos : commitNanos[index - 1];
      long endNanos = index == commitNanos.length ? toNanos : commitNanos[index];
      if (endNanos - startNanos > longest.endNanos() - longest.startNanos()) {
        longest = new Outage(startNanos, endNanos);
      }
    }
    return longest;
  }

  /** Counts the attempts that were open at some time from {@code fromNanos} to {@code toNanos}. */
  Counts countOpen(long fromNanos, long toNanos) {
    List<Span> open =
        spans.stream()
            .filter(span -> span.startNanos() <= toNanos && span.endNanos() > fromNanos)
            .toList();
    return new Counts(open.size(), open.stream().filter(Span::isSerializationFailure).count());
  }
}
