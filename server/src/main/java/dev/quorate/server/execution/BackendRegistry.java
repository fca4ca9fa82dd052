package dev.quorate.server.execution;

import dev.quorate.transaction.engine.Coordinator;
import dev.quorate.transaction.locks.LockGroup;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongConsumer;

/**
 * The backends that sessions of any node have on this node's coordinator. A session registers once
 * in each term, so a transaction pays nothing. It is thread-safe.
 */
public final class BackendRegistry {
  private final Set<LocalBackend> backends = ConcurrentHashMap.newKeySet();
  private final LongConsumer lockWaitListener;

  /** {@code lockWaitListener} gets the nanoseconds of each lock wait. */
  public BackendRegistry(LongConsumer lockWaitListener) {
    this.lockWaitListener = lockWaitListener;
  }

  LockGroup createLockGroup(int processId) {
    return new LockGroup(processId, lockWaitListener);
  }

  void add(LocalBackend backend) {
    backends.add(backend);
  }

  void remove(LocalBackend backend) {
    backends.remove(backend);
  }

  /** Lists the backends of {@code coordinator} that have a transaction or wait for one. */
  public List<BackendActivity> listActivities(Coordinator coordinator) {
    return backends.stream()
        .map(backend -> backend.findActivity(coordinator))
        .filter(Objects::nonNull)
        .toList();
  }
}
