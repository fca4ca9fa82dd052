package dev.quorate.cli.bench;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Tells idle clients that a connection to their host has failed. A blocking driver would notice
 * only at its next statement, which would spread a reconnect storm over seconds. Thread-safe.
 */
final class HostFailures {
  private final Map<String, Long> failureNanosByHost = new ConcurrentHashMap<>();
  private final Consumer<String> listener;

  /** {@code listener} runs once for each failure of a host, however many connections report it. */
  HostFailures(Consumer<String> listener) {
    this.listener = listener;
  }

  /** Reports the failure of a connection that was known to work at {@code verifiedNanos}. */
  void reportFailure(String host, long verifiedNanos) {
    synchronized (this) {
      if (findFailureAfter(host, verifiedNanos) != null) {
        return;
      }
      failureNanosByHost.put(host, System.nanoTime());
    }
    listener.accept(host);
  }

  /** Returns the time of the last failure of {@code host}, if it is after {@code sinceNanos}. */
  @Nullable Long findFailureAfter(String host, long sinceNanos) {
    Long failureNanos = failureNanosByHost.get(host);
    return failureNanos != null && failureNanos - sinceNanos > 0 ? failureNanos : null;
  }
}
