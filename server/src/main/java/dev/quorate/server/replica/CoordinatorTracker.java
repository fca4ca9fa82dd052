package dev.quorate.server.replica;

import dev.quorate.server.CoordinatorView;
import dev.quorate.transaction.engine.Coordinator;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Publishes the {@link CoordinatorView}. The protocol thread changes it; any thread reads it. */
public final class CoordinatorTracker {
  /** How long work waits for a coordinator. It exceeds the longest failover by a margin. */
  static final Duration QUORUM_TIMEOUT = Duration.ofSeconds(5);

  private final List<Consumer<CoordinatorView>> listeners = new CopyOnWriteArrayList<>();
  private volatile CoordinatorView view =
      new CoordinatorView(0, CoordinatorView.NO_COORDINATOR, null, false);
  private long coordinatorLostNanos = System.nanoTime();

  public CoordinatorView getView() {
    return view;
  }

  public void addListener(Consumer<CoordinatorView> listener) {
    listeners.add(listener);
  }

  /** Completes with the first view, the current one included, that meets {@code condition}. */
  public CompletableFuture<CoordinatorView> awaitView(Predicate<CoordinatorView> condition) {
    CompletableFuture<CoordinatorView> result = new CompletableFuture<>();
    Consumer<CoordinatorView> listener =
        changed -> {
          if (condition.test(changed)) {
            result.complete(changed);
          }
        };
    listeners.add(listener);
    var _ = result.whenComplete((_, _) -> listeners.remove(listener));
    listener.accept(view);
    return result;
  }

  void updateView(
      long term, int coordinatorId, @Nullable Coordinator local, boolean isRemoved, long nowNanos) {
    CoordinatorView previous = view;
    if (previous.coordinatorId() != CoordinatorView.NO_COORDINATOR) {
      coordinatorLostNanos = nowNanos;
    }
    boolean quorumLost =
        coordinatorId == CoordinatorView.NO_COORDINATOR
            && (isRemoved || nowNanos - coordinatorLostNanos > QUORUM_TIMEOUT.toNanos());
    CoordinatorView current = new CoordinatorView(term, coordinatorId, local, quorumLost);
    if (!current.equals(previous)) {
      view = current;
      listeners.forEach(listener -> listener.accept(current));
    }
  }
}
